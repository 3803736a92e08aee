"""A link shows a private file that was moved over the shared one and edited, on an exFAT drive that is then mounted again.

The driver numbers files in the order in which they are looked at. Ben looks at the report first after each mount, so the
new one has the inode of the one that it replaced.

Right: a link "never shows a file moved over it".
CONTROL=1 leaves out the last mount.
"""

import time

import drives
import rig
from movers import REPORT, expect_no_leak, move_over, share_report
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, drives.mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        link = share_report(ana)
        ben = drives.join_on(drive, ana, "ben")
        ben.do("sync")
        time.sleep(3)
        drive.unmount()
        drive.mount()
        (ben.folder / REPORT).stat()
        ben.do("sync")
        move_over(ben)
        with (ben.folder / REPORT).open("ab") as file:
            file.write(b"call her on Monday\n")
        if not CONTROL:
            drive.unmount()
            drive.mount()
            (ben.folder / REPORT).stat()
        world.settle(ben, ana)
        return expect_no_leak(world, link)
