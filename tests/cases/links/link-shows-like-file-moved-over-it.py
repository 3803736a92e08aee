"""A private draft, which is the shared report and more, has never synced. It is moved over the report, and saved by an editor.

Right: a link "never shows a file moved over it".
CONTROL=1: the draft has synced.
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
        link = ana.field("link", "share", ana.folder / REPORT)
        ana.write(SOURCES, text + SECRET + prose("sources", 100).encode())
        if CONTROL:
            ana.do("sync")
        move_over(ana)
        edit(ana)
        world.settle(ana)
        return expect_no_leak(world, link)
