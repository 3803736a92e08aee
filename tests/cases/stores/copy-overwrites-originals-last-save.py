"""A laptop's disk is copied to a new one, which begins to sync just as the old one saves its last file and is switched off.

The stores are 3 s stale, so the new laptop does not see that entry, and puts its own in the same place.

Right: a file that was called saved reaches every device (the brief). CONTROL=1 starts the new laptop 5 s later.
"""

import threading
import time

import rig
from folders import put, tree
from rig import CONTROL
from twins import copy_of, has_said
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 3)
        old = world.join(ana, "old")
        put(old, "first", b"first")
        rig.wait_until(lambda: has_said(world, old, "saved", "first"), 60, "setting up")
        time.sleep(12)
        ana.kill()
        new = copy_of(world, old)
        put(new, "letter", b"from the new laptop")
        world.degrade(0, 3, worst=True)
        syncing = threading.Timer(5 * CONTROL, new.attempt, ["sync"])
        syncing.start()
        time.sleep(1)
        put(old, "last", b"last words")
        rig.wait_until(lambda: has_said(world, old, "saved", "last"), 10, "the old laptop does not save")
        old.kill()
        syncing.join()
        ana.do("sync")
        rig.expect({"last", "letter"} <= set(tree(ana)), f"both called their files saved, and ana has {sorted(tree(ana))}")
    return "ana has both files"
