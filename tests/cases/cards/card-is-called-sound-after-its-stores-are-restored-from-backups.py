"""Ben prints a card, the stores are backed up, and he joins a second space. The operator then restores the three stores from that backup, one at a time.

The device asks only for the card's first receipt, which the backup has, and for its latest, which a new admin made it write after the first
restore. The records in between are gone. `sync` and `status` say nothing, and the card cannot cut the laptop off from the second space.

Right: the card cuts the laptop off from both spaces, or else its last `sync` or `status` had said that the card does not work.
With CONTROL=1 there is no new admin, and the laptop sees the loss.
"""

from rig import CONTROL, REVOKED, bar, expect
from spaces import create, let_in, machine
from world import Device, World

SPACES = "work", "archive"


@bar
def check() -> str:
    with World(3) as world:
        ana, ben, cai = (machine(world, name, name, name) for name in ("ana", "ben", "cai"))
        for space in SPACES:
            create(ana, space)
        let_in(ana, ben, "work")
        let_in(ana, cai, "work")
        card = ben.do("card", "new")[0]["card"]
        ben.do("sync")
        ana.do("sync")
        backups = [store.disk() for store in world.stores]
        let_in(ana, ben, "archive")
        ben.do("sync")
        ana.do("sync")

        for store, backup in zip(world.stores, backups, strict=True):
            store.heal(backup)
            for space in SPACES:
                ana.do("store", "restored", ana.root / space, store.url)
            if store is world.stores[0] and not CONTROL:
                ana.do("role", ana.root / "work", "cai", "admin")
            ben.do("sync")
        lines = ben.attempt("sync")[1] + ben.attempt("status")[1]
        warnings = [line["card_state"] for line in lines if "card_state" in line] + [
            it for line in lines for it in line.get("warnings", [])
        ]
        if any("card" in it or it == "broken" for it in warnings):
            return f"the laptop warns: {warnings}"

        status, lines, _ = Device(world, "friend").attempt("card", "use", card)
        (ana.root / "archive" / "later.txt").write_text("saved after the theft")
        ana.attempt("sync", ana.root / "archive")
        left = [space for space in SPACES if ben.attempt("sync", ben.root / space, timeout=20)[0] != REVOKED]
        story = f"the laptop had no warning, and `card use` exits {status} with {[(it.get('space'), it.get('state')) for it in lines]}"
        expect(
            not left,
            f"{story}; the laptop is still in {left}, and has fetched {sorted(it.name for it in (ben.root / 'archive').glob('*.txt'))}",
        )
        return story
