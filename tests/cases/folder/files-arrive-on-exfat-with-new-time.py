"""On exFAT through FUSE, a file arrives with the time of its download.

Right: its modification time syncs, as closely as the drive keeps it.
CONTROL=1: Ben's folder is on the ordinary disk.
"""

import os

import rig
from drives import join_on, mounted
from rig import CONTROL

WRITTEN = 1_700_000_000


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = world.join(ana, "ben") if CONTROL else join_on(drive, ana, "ben")
        ana.write("story.txt", b"from the archive\n")
        os.utime(ana.folder / "story.txt", (WRITTEN, WRITTEN))
        world.settle(ana, ben)
        off = abs((ben.folder / "story.txt").stat().st_mtime - WRITTEN)
        rig.expect(off <= 2, f"ben's file is {off:.0f} s off")
        return "the file kept its time"
