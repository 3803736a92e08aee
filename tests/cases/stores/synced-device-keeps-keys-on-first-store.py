"""A space of four stores loses its first, and that locks out for good a device which had synced many times.

The space began on one store and got three more. The last is no home, so adding it leaves an older epoch open, which an
admin's `sync` does not close. A change of role does the same. No device moves its pickup meanwhile, and nothing warns. So the
laptop's keys stay on the first store alone, and its cut-off needs that store too.

Right: with three stores or more, the loss of any one stops no device that has synced since. CONTROL=1 adds only two.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        first = world.stores[0]
        ana = found(world, "ana", [first])
        laptop = join(world, ana, "laptop")
        for store in world.stores[1 : 3 if CONTROL else 4]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        for _ in range(3):
            settle(ana, laptop)
        warnings = laptop.do("status")[0]["warnings"]
        first.fail("reset")
        ana.do("store", "destroyed", ana.folder, first.url)
        put(laptop, "note.txt", b"written after the loss")
        status = laptop.attempt("sync", timeout=30)[0]
        ana.do("sync")
        rig.expect("note.txt" in tree(ana), f"the laptop's sync exits {status}; its warnings before the loss: {warnings}")
        return "the laptop goes on"
