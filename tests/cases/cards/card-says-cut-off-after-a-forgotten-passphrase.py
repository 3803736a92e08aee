"""A reporter has left her laptop's card with an editor. She forgets her passphrase, and does as docs/guide/devices.md says: she deletes the home
directory, runs `init` with the same names, and joins again on her folder. Later the laptop is taken, and the editor uses the card.

Right: the card does not say `cut off`, or the disk then opens nothing, or the laptop's `join`, `sync` or `status` had spoken of the card.
CONTROL=1 has her remember the passphrase.
"""

import shutil

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor = rig.found("desk"), rig.device("editor", init=False)
        laptop = rig.join(desk, "laptop")
        card, said = laptop.field("card", "card", "new"), ""
        if not CONTROL:
            shutil.rmtree(laptop.home)
            laptop.do("init", "laptop", "--member", "owner-of-laptop")
            invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
            desk.start()
            for command in ("join", invite, laptop.folder), ("sync",), ("status",):
                status, _, text = laptop.in_terminal(*command, answer="yes")
                expect(status == 0, f"setting up: {text}")
                said += text.replace(str(rig.root), "")
            desk.stop()
        if "card" in said.lower():
            return "the laptop warns of its earlier card"

        checked = editor.attempt("card", "check", card)[0]
        status, lines = editor.attempt("card", "use", card, "--since", "now")
        if "cut-off" not in [line.get("state") for line in lines]:
            return "the card does not say `cut off`"
        desk.do("sync")
        desk.write("source.txt", b"saved after the card was used")
        desk.do("sync")
        laptop.attempt("sync")
        got = laptop.tree()
        expect(not got, f"`card check` exits {checked}, `card use` {status} with `cut off`, and the laptop then fetches {got}")
        return "the laptop is cut off"
