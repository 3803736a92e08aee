"""The only store goes back to a backup between two saves of a running device, and turns no request away. Nobody else sees either save.

Ben has read the first back a few seconds before, so he takes his log for whole, and the second goes beyond a gap.

Right: a saved write reaches every device within 30 s (the brief). CONTROL=1 leaves the store its own disk.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, after, bar, wait_until
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        backup, files = store.disk(), {"first": b"one", "second": b"two"}
        ben.start()
        put(ben, "first", files["first"])
        ben.do("sync")
        time.sleep(6)
        store.heal(None if CONTROL else backup)
        put(ben, "second", files["second"])
        took = wait_until(lambda: after(2) and ana.attempt("sync") and tree(ana) == files, 30, "both of Ben's saves at Ana's")
        return f"both saves arrive within {took:.0f} s"
