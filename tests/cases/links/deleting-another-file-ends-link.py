"""A link says for good that its file is deleted, after its user edits that file and deletes an unrelated one.

Both are word-processor files, and one sync finds both changes. The edited file is taken for the deleted one.

Right: a link with `--follow` shows an edit.
CONTROL=1 leaves out the deletion.
"""

import time

import rig
from offices import document, prose, save, text_of
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report, text = ana.folder / "public/report.docx", prose("report", 2000)
        ana.write("public/report.docx", document(text))
        ana.write("office/lunch.docx", document(prose("lunch", 50)))
        ana.write("office/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", "--follow", report)
        save(report, text := "Correction: it was in 2026. " + text)
        time.sleep(1)
        if not CONTROL:
            (ana.folder / "office/lunch.docx").unlink()
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        outsider.do("open", link, opened)
        rig.expect(text_of(opened.read_bytes()) == text, "the link does not show the edit")
        return "the link shows the edit"
