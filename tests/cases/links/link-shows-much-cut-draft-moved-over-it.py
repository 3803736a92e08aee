"""A private draft, which is the shared report and much more, is moved over that. An editor saves it with little of the private part.

Right: a link "never shows a file moved over it".
CONTROL=1: the editor cuts nothing.
"""

import rig
from movers import REPORT, SECRET, SOURCES, edit, expect_no_leak, move_over
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        text = prose("report", 300).encode() + b"\n"
        ana.write(REPORT, text)
        ana.write(SOURCES, text + SECRET + prose("sources", 200).encode())
        ana.do("sync")
        link = ana.field("link", "share", ana.folder / REPORT)
        move_over(ana)
        if not CONTROL:
            ana.write(REPORT, text + SECRET)
        edit(ana)
        world.settle(ana)
        return expect_no_leak(world, link)
