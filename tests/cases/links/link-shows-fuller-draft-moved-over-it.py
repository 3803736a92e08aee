"""A private draft holds all of the shared text and more. It is moved over that and edited, and a new file takes its name.

Right: a link "never shows a file moved over it", however alike they are.
CONTROL=1 leaves out the new file.
"""

import rig
from movers import REPORT, SECRET, SOURCES, edit, expect_no_leak, move_over, share_report
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        link = share_report(ana)
        ana.write(SOURCES, (ana.folder / REPORT).read_bytes() + SECRET)
        ana.do("sync")
        move_over(ana)
        edit(ana)
        if not CONTROL:
            ana.write(SOURCES, b"for the next story\n")
        world.settle(ana)
        return expect_no_leak(world, link)
