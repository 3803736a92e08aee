"""Text that a user has replaced comes back on every device as a conflict copy, with nobody else having touched the file.

Ben and Ana give one file different names, and each syncs. Ben then edits his, and syncs again.

Right: Ben's file holds his edit, Ana's holds the first text, and there is no third.
CONTROL=1: Ben syncs once more before he edits.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

ROUNDS = 6  # two jobs of one pass must overlap, as they mostly do


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        world.median = 0.05
        for desk in map(str, range(ROUNDS)):
            put(ana, f"{desk}/draft.odt", b"first")
            settle(ana, ben)
            (ben.folder / desk / "draft.odt").rename(ben.folder / desk / "story.odt")
            (ana.folder / desk / "draft.odt").rename(ana.folder / desk / "final.odt")
            for device in (ben, ana, ben) if CONTROL else (ben, ana):
                device.do("sync")
            put(ben, f"{desk}/story.odt", b"second")
            settle(ben, ana)
            for device in (ben, ana):
                files = {path.split("/")[1]: data for path, data in tree(device).items() if path.startswith(desk)}
                rig.expect(files == {"final.odt": b"first", "story.odt": b"second"}, f"round {desk}: {device.name} has {files}")
    return "the replaced text stays replaced"
