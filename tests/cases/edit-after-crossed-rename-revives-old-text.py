"""Text that a user has replaced comes back on every device as a conflict copy, with nobody else having touched the file.

Ben and Ana give one file different names, and each syncs. Ben then edits his, and syncs again.

Right: Ben's file holds his edit, Ana's holds the first text, and there is no third.
CONTROL=1: Ben syncs once more before he edits.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "draft.odt", b"first")
        settle(ana, ben)
        (ben.folder / "draft.odt").rename(ben.folder / "story.odt")
        (ana.folder / "draft.odt").rename(ana.folder / "final.odt")
        for device in (ben, ana, ben) if CONTROL else (ben, ana):
            device.do("sync")
        put(ben, "story.odt", b"second")
        settle(ben, ana)
        for device in (ben, ana):
            rig.expect(tree(device) == {"final.odt": b"first", "story.odt": b"second"}, f"{device.name} has {tree(device)}")
    return "the replaced text stays replaced"
