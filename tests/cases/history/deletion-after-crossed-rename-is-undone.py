"""On a slow link, a file that its user deletes comes back on every device, and one that he renames keeps its old name too.

Ben and Ana give two files different names, and each syncs. Ben then deletes one of his and renames the other, and syncs again.

Right: what Ben deleted or renamed is gone from where it was.
CONTROL=1: Ben syncs once more before he does so.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

ROUND_TRIP = 0.8  # longer than the wait before a missing file counts as deleted


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        for name in ("notes", "story"):
            put(ana, name, name.encode())
        settle(ana, ben)
        for device, desk in ((ben, "mine"), (ana, "final")):
            for name in ("notes", "story"):
                (device.folder / name).rename(device.folder / f"{name}-{desk}")
        for device in (ben, ana, ben) if CONTROL else (ben, ana):
            device.do("sync")
        (ben.folder / "notes-mine").unlink()
        (ben.folder / "story-mine").rename(ben.folder / "story-old")
        world.latency = lambda: ROUND_TRIP
        ben.do("sync", timeout=120)
        world.latency = lambda: 0
        settle(ben, ana)
        for device in (ben, ana):
            names = sorted(tree(device))
            rig.expect(names == ["notes-final", "story-final", "story-old"], f"{device.name} has {names}")
    return "the deletion and the rename hold"
