"""A link shows a private file that was moved over the shared one and edited, if a new file has taken its old name.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves out the new file.
"""

import rig
from movers import SOURCES, edit, expect_no_leak, move_over, share_report
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        link = share_report(ana)
        move_over(ana)
        edit(ana)
        if not CONTROL:
            ana.write(SOURCES, b"for the next story\n")
        world.settle(ana)
        return expect_no_leak(world, link)
