"""`restore --at` of a folder makes a link show another, private document that once had the shared file's name.

Ana moves her draft from `public` to `private`, writes a new, redacted `public/report.txt`, and shares
that. Later Ben, who knows of no link, restores `public` to an earlier time. The draft comes back as a
new version of the shared document, so the outsider reads it.

Right: a link yields only its own file, and "never shows a file moved over it". It says that its file is deleted.
CONTROL=1: the draft was deleted instead of moved, and the link says so.
"""

import time

import rig
from rig import CONTROL

DRAFT = b"the source is the deputy mayor\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("public/report.txt", DRAFT)
        ana.write("private/notes.txt", b"notes\n")
        world.settle(ana, ben)
        moment = int(time.time()) + 1
        time.sleep(3)
        (ana.folder / "public/report.txt").rename(world.root / "trash" if CONTROL else ana.folder / "private/report.txt")
        ana.do("sync")
        ana.write("public/report.txt", b"the source is not named\n")
        link = ana.field("link", "share", ana.folder / "public/report.txt")
        ben.do("restore", ben.folder / "public", "--at", moment)
        world.settle(ben, ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or opened.read_bytes() != DRAFT, "the link to the redacted report gives the private draft")
        return f"`open` exits {status}, and does not give the draft"
