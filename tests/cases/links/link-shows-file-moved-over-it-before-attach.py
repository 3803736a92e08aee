"""A link shows a private file that was moved over the shared one, if the folder is moved and attached before the next sync.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves the folder where it is.
"""

import rig
from movers import expect_no_leak, move_over, share_report
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        link = share_report(ana)
        move_over(ana)
        if not CONTROL:
            old, ana.folder = ana.folder, ana.folder.rename(world.root / "moved")
            ana.do("attach", ana.folder, "--from", old)
        world.settle(ana)
        return expect_no_leak(world, link)
