"""A file that a colleague deletes comes back, if two renames had just crossed and its author's device was saving.

Ben and Ana give one file different names, so that Ana has both. She deletes his, and the two sync at the same moment.

Right: what Ana deleted stays deleted.
CONTROL=1: Ben syncs once more before she deletes it.
"""

import threading
import time

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        world.median = 0.2
        for desk in map(str, range(3)):
            put(ana, f"{desk}/notes", b"first")
            settle(ana, ben)
            (ben.folder / desk / "notes").rename(ben.folder / desk / "mine")
            (ana.folder / desk / "notes").rename(ana.folder / desk / "final")
            for device in (ben, ana, ben) if CONTROL else (ben, ana):
                device.do("sync")
            (ana.folder / desk / "mine").unlink()
            beside = threading.Thread(target=ana.do, args=("sync",))
            beside.start()
            time.sleep(0.4)
            ben.do("sync")
            beside.join()
            settle(ben, ana)
            for device in (ben, ana):
                names = [path for path in tree(device) if path.startswith(desk)]
                rig.expect(names == [f"{desk}/final"], f"{device.name} has {names}")
    return "the deletion holds"
