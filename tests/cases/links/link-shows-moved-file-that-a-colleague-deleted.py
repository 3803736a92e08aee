"""A link shows a private file that was moved over the shared one and edited, while a colleague deleted it.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves out the deletion.
"""

import rig
from movers import SOURCES, edit, expect_no_leak, move_over, share_report
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        link = share_report(ana)
        ben = world.join(ana, "ben")
        ben.do("sync")
        move_over(ana)
        edit(ana)
        if not CONTROL:
            (ben.folder / SOURCES).unlink()
            ben.do("sync")
        world.settle(ana)
        return expect_no_leak(world, link)
