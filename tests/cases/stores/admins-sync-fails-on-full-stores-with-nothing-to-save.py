"""An admin's `sync` never finishes on full stores, with nothing to save, if the last change of keys is still open.

The admin's `run` lets another admin in, and the laptop is shut. The stores then reach their quota.

Right: `sync` exits 0, since every change is saved and the stores answer. CONTROL=1 syncs once before they fill.
"""

import rig
from faults import fill
from folders import found, join, put
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the only draft")
        ana.do("sync")
        ana.start()
        join(world, ana, "ben", ["--admin"])
        ana.kill()
        if CONTROL:
            ana.do("sync")
        for store in world.stores:
            fill(store)
        status, lines, text = ana.attempt("sync", timeout=45)
        figure = f"`sync` exits {status} and says {states(lines)}: {text[:100]}"
        rig.expect(status == 0, figure)
        return figure
