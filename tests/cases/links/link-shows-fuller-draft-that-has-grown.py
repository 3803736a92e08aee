"""A private draft, which is the shared report and more, is moved over that. An editor saves it at twice the length.

Right: a link "never shows a file moved over it".
CONTROL=1 adds only a line in the editor.
"""

import rig
from offices import prose
from rig import CONTROL

SECRET = "the source is the deputy mayor "


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report, text = ana.folder / "public/report.txt", prose("report", 300) + "\n"
        draft = text + SECRET + prose("sources", 100) + "\n"
        ana.write("public/report.txt", text.encode())
        ana.write("private/draft.txt", draft.encode())
        ana.write("private/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", report)
        (ana.folder / "private/draft.txt").rename(report)
        saved = report.with_name(".goutputstream-1")
        saved.write_text(draft + prose("more", 8 if CONTROL else 500))
        saved.rename(report)
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or SECRET not in opened.read_text(), "the link to report.txt gives draft.txt")
        return f"`open` exits {status}, and does not give the private file"
