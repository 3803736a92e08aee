"""One file that does not fit on the disk keeps out others that do, on every try.

An ext4 disk has 34 MB free. A colleague saves a 60 MB video and a 5 MB report. Cranny knows the video's
size and the room, and tries to reserve it all the same. That fails, having taken every free block, and
the blocks are held until the job ends. So the report fails with "the disk is full" too, with 34 MB free
before and after. Each retry fills the disk to the last byte again, and downloads everything again.

One skipped file never stops the rest. Exits 0 if the report is there after five passes. With
CONTROL=1 there is no video. It needs root, loop devices and mkfs.ext4.
"""

import contextlib
import os
import shutil

import rig
from disks import run, unmount
from rig import CONTROL
from world import World


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        disk = world.root / "data"
        disk.mkdir()
        image = world.root / "disk.img"
        run("truncate", "-s", "40M", image)
        run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)
        ben, ana = world.found("ben", 0), world.device("ana")
        ana.folder = disk / "newsroom"
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        ben.kill()
        if not CONTROL:
            (ben.folder / "interview.mp4").write_bytes(os.urandom(60_000_000))
        (ben.folder / "report.pdf").write_bytes(os.urandom(5_000_000))
        ben.do("sync")

        for _ in range(5):
            _, lines, _ = ana.attempt("sync")
        fetched = sum(r.size for r in world.requests if (r.who, r.method) == ("ana", "GET")) // 10**6
        free = shutil.disk_usage(disk).free // 10**6
        rig.expect(
            "report.pdf" in ana.names(), f"after five passes and {fetched} MB of downloads, with {free} MB free: {lines[0]['skipped']}"
        )
        return "the report arrived"


rig.bar(check)
