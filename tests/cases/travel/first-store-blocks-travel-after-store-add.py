"""A space that began on one store lets no device `travel` while that store is out, though it has three homes now.

The laptop has destroyed and retired the pickup that it had there, but `travel` still asks for that pickup's store.

Right: two homes of three are enough, whichever is out. CONTROL=1 has an added store go down instead.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        for store in world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        put(laptop, "note.txt", b"not for the border")
        settle(ana, laptop)
        world.stores[2 if CONTROL else 0].fail("reset")
        status, _, text = laptop.attempt("travel", timeout=40)
        rig.expect(status == 0, f"`travel` exits {status}: {text[:200]}")
        return "it leaves"
