"""A laptop keeps its card and its first space on one store. It enters a second space elsewhere, syncs, and is taken. That one store
then goes back to a backup from before the second space.

Right: the card cuts the later space off too, or does not exit 0. CONTROL=1 restores nothing.
"""

from typing import Any

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, editor, hotel = rig.device("laptop"), rig.found("editor"), rig.device("hotel", init=False)
        laptop.do("create", laptop.folder, "--store", rig.store.parts(1)[0], "--staleness", "0s")
        card, leads = laptop.field("card", "card", "new"), laptop.folder.with_name("leads")
        backup: dict[str, Any] = {name: [(0.0, value)] for name, value in rig.store.objects().items() if name.startswith("/s0/")}
        editor.start()
        laptop.do("join", editor.field("invite", "invite", editor.folder), leads)
        editor.stop()
        laptop.do("sync")
        if not CONTROL:
            with rig.store.lock:
                rig.store.states = {name: it for name, it in rig.store.states.items() if not name.startswith("/s0/")} | backup

        status, lines = hotel.attempt("card", "use", card, "--since", "now")
        editor.write("source.txt", b"saved after the card was used")
        editor.do("sync")
        laptop.attempt("sync")
        said = [(line["space"], line["state"]) for line in lines if "state" in line]
        expect(status or not (leads / "source.txt").exists(), f"`card use` exits 0 with {said}, and the laptop fetches on in `leads`")
        return "the later space is cut off, or the card says that it is not"
