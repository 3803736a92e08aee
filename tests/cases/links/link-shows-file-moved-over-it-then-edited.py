"""A link shows a private file that was moved over the shared one and then edited.

Between two syncs Ana moves `private/sources.txt` over `public/report.txt`, and adds a line in an editor
that saves to a new file. Cranny sees that a synced file has vanished, but suspects a move only if
that came after the edit.

Right: a link "never shows a file moved over it", and in doubt keeps the last version.
CONTROL=1: she syncs between the move and the edit.
"""

import time

import rig
from rig import CONTROL

SECRET = b"the source is the deputy mayor\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report = ana.folder / "public/report.txt"
        ana.write("public/report.txt", b"for the press: the harbour contract was rigged\n" * 20)
        ana.write("private/sources.txt", SECRET)
        ana.write("private/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", report)
        (ana.folder / "private/sources.txt").rename(report)
        time.sleep(1)
        if CONTROL:
            ana.do("sync")
        ana.write("public/.goutputstream-1", SECRET + b"call her on Monday\n")
        (ana.folder / "public/.goutputstream-1").rename(report)
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or SECRET not in opened.read_bytes(), "the link to report.txt gives sources.txt, which was moved over it")
        return f"`open` exits {status}, and does not give the private file"
