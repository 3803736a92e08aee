"""A link shows a private file that was moved over the shared one and edited, while the store was out.

The vanished file's deletion can be queued, and the edited file has to wait for the store.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves out the move.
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
        if not CONTROL:
            (ana.folder / "private/sources.txt").rename(report)
        time.sleep(1)
        ana.write("public/.goutputstream-1", report.read_bytes() + b"call her on Monday\n")
        (ana.folder / "public/.goutputstream-1").rename(report)
        world.store.down = True
        ana.attempt("sync", "--timeout", "10s")
        world.store.down = False
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or SECRET not in opened.read_bytes(), "the link to report.txt gives sources.txt, which was moved over it")
        return f"`open` exits {status}, and does not give the private file"
