"""A card is kept on a store of its own. The laptop joins a second space with no `cranny run`, and is taken before its next `sync`.
The card's store then goes back to a backup from before the join.

Right: the card cuts the later space off too, or does not exit 0. CONTROL=1 lets the laptop sync once.
"""

from folders import found, join, put, stop
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        first, second, own = world.stores
        laptop, editor = join(world, found(world, "desk", [first]), "laptop"), found(world, "editor", [second])
        card, leads = laptop.do("card", "new", "--store", own.url)[0]["card"], laptop.root / "leads"
        laptop.do("sync")
        backup, invite = own.disk(), editor.do("invite", editor.folder)[0]["invite"]
        editor.start()
        laptop.do("join", invite, leads)
        stop(editor)
        if CONTROL:
            laptop.do("sync")
        own.heal(backup)

        status, lines, _ = Device(world, "hotel").attempt("card", "use", card)
        put(editor, "source.txt", b"saved after the card was used")
        editor.do("sync")
        laptop.attempt("sync")
        said, is_fetched = [(it["space"], it["state"]) for it in lines if "state" in it], (leads / "source.txt").exists()
        figure = f"`card use` exits {status} with {said}; the laptop fetches on in `leads`: {is_fetched}"
        expect(status or not is_fetched, figure)
        return figure
