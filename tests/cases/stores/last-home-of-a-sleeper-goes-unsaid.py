"""`store remove` and `store destroyed` said nothing of a sleeping laptop whose keys need that store.

One of three homes is destroyed, and a second is removed. The tablet syncs, and the laptop sleeps through both.

Right: each command names the laptop, once its keys need that store, and never the tablet after its sync. A script cannot
write the store off while it serves those keys, and can once it is off. CONTROL=1 has the laptop sync too.
"""

import rig
from folders import found, join, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(5) as world:
        dead, old = world.stores[:2]
        desk = found(world, "desk", world.stores[:3])
        laptop, tablet = join(world, desk, "laptop"), join(world, desk, "tablet")
        settle(desk, laptop, tablet)
        for store in world.stores[3:]:
            desk.do("store", "add", desk.folder, store.url, "--staleness", "0s")

        def expect_of(action: str, url: str, wanted: int, named: list[str]) -> None:
            status, _, text = desk.attempt("store", action, desk.folder, url)
            said = [name for name in ("desk", "laptop", "tablet") if f"/{name}\n" in text]
            expect((status, said) == (wanted, named), f"`store {action}` exits {status} and names {said}: {text!r}")

        dead.fail("reset")
        expect_of("destroyed", dead.url, 0, [])
        expect_of("remove", old.url, 0, ["laptop", "tablet"])
        tablet.do("sync")
        if CONTROL:
            laptop.do("sync")
        else:
            expect_of("destroyed", old.url, 75, ["laptop"])
        old.fail("reset")
        expect_of("destroyed", old.url, 0, [] if CONTROL else ["laptop"])
        tablet.do("sync")
        return "the laptop is named"
