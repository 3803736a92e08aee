"""Two of three stores are full, so a later write lands on the third alone. The saved files before it must still arrive.

CONTROL=1 leaves the stores room.
"""

import rig
from faults import fill
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


def check() -> str:
    for spared in range(3):
        with World(3) as world:
            ana = found(world, "ana", world.stores)
            ben = join(world, ana, "ben")
            settle(ana, ben)
            for number in range(3):
                put(ben, f"saved-{number}.txt", b"saved")
                ben.do("sync")
            for store in world.stores:
                if store.index != spared and not CONTROL:
                    fill(store)
            put(ben, "later.txt", b"queued")
            ben.attempt("sync", timeout=3)
            status, _, text = ana.attempt("sync", timeout=10)
            saved = [name for name in tree(ana) if name.startswith("saved")]
            rig.expect(len(saved) == 3, f"Ana has {len(saved)} of 3 saved files, and `sync` exits {status}: {text[-150:]}")
    return "the saved files arrive, whichever store has room"


rig.bar(check)
