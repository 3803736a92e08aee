"""Between two syncs Ana rewrites most of a shared report in an editor, and renames it. Its link says that the file is deleted.

Right: the link goes on, or keeps the last version until she shares the file again.
CONTROL=1: she changes little.
"""

import rig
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
        outsider = world.device("outsider", init=False)
        status, _ = outsider.attempt("open", link, world.root / "opened")
        rig.expect(status == 0, f"`open` exits {status}: {outsider.stderr.strip()}")
        return "the link still opens"
