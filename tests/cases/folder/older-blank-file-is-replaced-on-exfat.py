"""On exFAT, an older empty file that is moved over a colleague's is taken for a power cut's remnant.

Right: it is a change like any other, since no download leaves a time from before its version's.
CONTROL=1: the file has a new time.
"""

import os
import time

import rig
from drives import join_on, mounted
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("tips.txt", b"this week's tips\n")
        ana.do("sync")
        time.sleep(3)  # A stamp as young as the drive's tick is not trusted anyway.
        world.settle(ben, ana)
        blank = drive.place / "template.txt"
        blank.touch()
        if not CONTROL:
            os.utime(blank, (time.time() - 86400,) * 2)
        blank.rename(ben.folder / "tips.txt")
        world.settle(ben, ana)
        rig.expect(ben.tree() == ana.tree() == {"tips.txt": b""}, f"ben has {ben.tree()}, and ana {ana.tree()}")
        return "the empty file was saved"
