"""`restore --version` makes a link show another, private document that once had the shared file's name.

Right: a link yields only its own file.
CONTROL=1 leaves out the restore.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        report, draft = ana.folder / "report.txt", b"the source is the deputy mayor\n"
        ana.write("report.txt", draft)
        ana.do("sync")
        version = ana.field("version", "history", report)
        report.rename(ana.folder / "private.txt")
        ana.do("sync")
        ana.write("report.txt", b"the source is not named\n")
        link = ana.field("link", "share", report)
        if not CONTROL:
            ana.do("restore", report, "--version", version)
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or opened.read_bytes() != draft, "the link to the redacted report gives the private draft")
        return f"`open` exits {status}, and does not give the draft"
