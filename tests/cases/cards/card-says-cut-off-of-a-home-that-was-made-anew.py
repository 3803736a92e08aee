"""A reporter forgets her passphrase, deletes the home directory, and joins again under the same names. She overlooks the advice to make a
new card. Later the laptop is taken, and her editor uses the old one.

Right: the card does not say `cut off`, and `card check` fails. CONTROL=1 keeps the home, and the card must then cut it off.
"""

import shutil

from rig import CONTROL, REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor = rig.found("desk"), rig.device("editor", init=False)
        laptop = rig.join(desk, "laptop")
        card = laptop.field("card", "card", "new")
        if not CONTROL:
            shutil.rmtree(laptop.home)
            laptop.do("init", "laptop", "--member", "owner-of-laptop")
            invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
            desk.start()
            laptop.do("join", invite, laptop.folder, "--yes")
            desk.stop()
        checked, (status, lines) = editor.attempt("card", "check", card)[0], editor.attempt("card", "use", card)
        is_out, is_said = laptop.attempt("sync")[0] == REVOKED, "cut-off" in [line.get("state") for line in lines]
        figure = f"`card check` exits {checked}, `card use` {status} with {lines}; the laptop is out: {is_out}"
        expect(is_out == is_said == (checked == 0) == CONTROL, figure)
        return figure
