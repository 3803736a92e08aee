"""On exFAT, an edit that keeps the file's size and time is never saved, and a colleague's version overwrites it.

Tag editors and encrypted containers put the time back. Such a drive has no time of change that would tell.

Right: the edit is saved, and kept beside a colleague's. A file that the drive zeroed is fetched again if its user says so.
CONTROL=1: the edits get a new time.
"""

import os
import time
from pathlib import Path

import rig
from drives import join_on, mounted
from holds import answer
from rig import CONTROL

LARGE = 6 << 20


def rewrite(file: Path, data: bytes) -> None:
    before = file.stat()
    with open(file, "r+b") as opened:
        opened.write(data)
    if not CONTROL:
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        for name in ("quiet.bin", "both.bin", "zeroed.bin"):
            ana.write(name, b"first")
        ana.write("large.bin", b"first".ljust(LARGE))
        ana.do("sync")
        time.sleep(3)  # A stamp as young as the drive's tick is not trusted anyway.
        world.settle(ben, ana)
        for name in ("quiet.bin", "both.bin", "large.bin"):
            rewrite(ben.folder / name, b"ben's")
        if not CONTROL:
            rewrite(ben.folder / "zeroed.bin", bytes(5))
        ana.write("both.bin", b"ana's")
        world.settle(ana, ben)
        found = sorted(data.strip() for data in ana.tree().values())
        rig.expect(found == [b"ana's", b"ben's", b"ben's", b"ben's", b"first"], f"ana has {found}")
        if not CONTROL:
            answer(ben, "--undo", "zeroed.bin")
        rig.expect(ben.tree() == ana.tree(), "the folders differ")
        return "each edit was saved"
