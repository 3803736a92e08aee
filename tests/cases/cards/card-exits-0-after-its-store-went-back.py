"""A card is kept on a store of its own, as docs/guide/cards.md advises. The laptop enters a second space, and the card's store then goes back to
a backup from before that. The laptop syncs, runs for a while, and is taken.

Right: the card cuts the later space off too, or does not exit 0, or the laptop's `sync` had spoken of the card.
CONTROL=1 restores nothing.
"""

import time
from typing import Any

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, editor, hotel = rig.found("laptop"), rig.found("editor"), rig.device("hotel", init=False)
        card, leads = laptop.field("card", "card", "new", "--store", rig.store.parts(1)[0]), laptop.folder.with_name("leads")
        backup: dict[str, Any] = {name: [(0.0, value)] for name, value in rig.store.objects().items() if name.startswith("/s0/")}
        editor.start()
        laptop.do("join", editor.field("invite", "invite", editor.folder), leads)
        editor.stop()
        laptop.do("sync")
        if not CONTROL:
            with rig.store.lock:
                rig.store.states = {name: it for name, it in rig.store.states.items() if not name.startswith("/s0/")} | backup
        laptop.start()
        time.sleep(20)
        laptop.stop()
        if "card" in laptop.in_terminal("sync", answer="")[2].replace(str(rig.root), ""):
            return "the laptop's `sync` speaks of the card"

        checked = hotel.attempt("card", "check", card)[0]
        status, lines = hotel.attempt("card", "use", card, "--since", "now")
        editor.write("source.txt", b"saved after the card was used")
        editor.do("sync")
        laptop.attempt("sync")
        said = [(line["space"], line["state"]) for line in lines if "state" in line]
        is_fetched = (leads / "source.txt").exists()
        expect(status or not is_fetched, f"`card check` exits {checked}, `card use` 0 with {said}, and the laptop fetches on in `leads`")
        return "the later space is cut off, or the card says that it is not"
