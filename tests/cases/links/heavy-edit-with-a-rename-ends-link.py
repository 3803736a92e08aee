"""Between two syncs Ana rewrites most of a shared report in an editor, and renames it. Its link says that the file is deleted.

Right: that looks like a deletion and a new file, so the link stops, and `status` says so. Once the file is restored, the
same link can be given the edit, and outlasts a rename.
CONTROL=1: she changes little.
"""

import rig
from movers import expect_link_recovers
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report, text = ana.folder / "report.txt", prose("report", 300)
        report.write_text(text)
        link = ana.field("link", "share", report)
        rig.after(1)
        saved = report.with_name(".goutputstream-1")
        saved.write_text(text + " The end." if CONTROL else text[:500] + prose("rewritten", 220))
        saved.rename(report)
        report.rename(report.with_name("final.txt"))
        world.settle(ana)
        return expect_link_recovers(world, ana, link, text.encode(), (report, report.with_name("final.txt")))
