"""An editor's save on an exFAT drive ends a link, if the file's time came from a clock that is ahead.

exFAT gives the time of modification as that of change too. So the new file seems older than the one that it replaces,
and passes for another file that was moved over it.

Right: a link with `--follow` shows an edit, and "clocks never decide".
CONTROL=1: the file has the present time.
"""

import os
import time

import drives
import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, drives.mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ana.write("report.txt", b"the harbour contract was rigged\n")
        os.utime(ana.folder / "report.txt", (time.time() + (0 if CONTROL else 3600),) * 2)
        ana.do("sync")
        link = ana.field("link", "share", "--follow", ana.folder / "report.txt")
        ben = drives.join_on(drive, ana, "ben")
        ben.do("sync")
        time.sleep(3)
        ben.write(".goutputstream-1", edit := b"the harbour contract was rigged\nthe end\n")
        (ben.folder / ".goutputstream-1").rename(ben.folder / "report.txt")
        world.settle(ben, ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        outsider.do("open", link, opened)
        rig.expect(opened.read_bytes() == edit, "the link does not show the edit")
        return "the link shows the edit"
