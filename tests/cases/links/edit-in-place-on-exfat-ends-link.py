"""A link says for good that its file is deleted, after that file is written in place on exFAT and an unrelated one is deleted.

Nothing was moved, and the drive stayed mounted. The report has grown to about the size of the deleted file.

Right: a link with `--follow` shows an edit.
CONTROL=1 leaves out the deletion.
"""

import time

import drives
import rig
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, drives.mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ana.write("public/report.txt", b"Draft to come.\n")
        ana.write("office/lunch.txt", prose("lunch", 300).encode())
        ana.write("office/notes.txt", b"notes\n")
        link = ana.field("link", "share", "--follow", ana.folder / "public/report.txt")
        ben = drives.join_on(drive, ana, "ben")
        ben.do("sync")
        time.sleep(3)
        ben.write("public/report.txt", text := prose("report", 280).encode())
        time.sleep(3)
        if not CONTROL:
            (ben.folder / "office/lunch.txt").unlink()
        world.settle(ben, ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        outsider.do("open", link, opened)
        rig.expect(opened.read_bytes() == text, "the link does not show the edit")
        return "the link shows the edit"
