"""An operator replaces the three stores' disks one at a time, and runs `store restored` for both spaces after each. Ben's laptop syncs after each, too.

Nobody puts the log of Ben's card on the new disks. His laptop looks only for the card's latest record, and a new admin in one space
has made it write one on the first new disk. So `sync` and `status` never say that anything is amiss. When the laptop is stolen, the
card knows nothing of the other space, which the thief goes on syncing.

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
            let_in(ana, ben, space)
        let_in(ana, cai, "work")
        card = ben.do("card", "new")[0]["card"]
        ben.do("sync")
        ana.do("sync")

        for store in world.stores:
            store.heal({})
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
