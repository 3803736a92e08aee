"""A link shows a private word-processor file that was moved over the shared one, and edited before the next sync.

An edit changes all of the compressed text. What is left in common is the styles, which every such file has, so the
smaller file counts as the more alike.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves out the move.
"""

import time

import rig
from offices import document, prose, save, text_of
from rig import CONTROL

SECRET = "the source is the deputy mayor "


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report = ana.folder / "public/report.docx"
        ana.write("public/report.docx", document(prose("report", 300)))
        ana.write("private/sources.docx", document(SECRET + prose("sources", 2000)))
        ana.write("private/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", report)
        if not CONTROL:
            (ana.folder / "private/sources.docx").rename(report)
        time.sleep(1)
        save(report, "Call her on Monday, 9:30. " + text_of(report.read_bytes()))
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or SECRET not in text_of(opened.read_bytes()), "the link to report.docx gives sources.docx")
        return f"`open` exits {status}, and does not give the private file"
