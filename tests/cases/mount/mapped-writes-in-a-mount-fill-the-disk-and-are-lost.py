"""Scattered writes through a memory map make a mount copy the whole file once for each page, fill the disk, and lose the writes.

Ben's disk has 400 MB free. A program maps a saved file of 20 MB, changes 100 pages of it, unmaps it and closes it. The kernel hands in
those pages all at once, and each starts a copy of the whole file into the spool. The disk fills, and the writes are refused.

Right: the file is copied once, and every write is saved (MT3, SV2, docs/guide/mount.md). CONTROL=1 changes one page.
"""

import os
import subprocess
import sys

import rig
from disks import run, unmount
from folders import put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

PLACES = range(0, 20_000_000, 20_000_000 if CONTROL else 200_000)
PROGRAM = """
import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
    for at in map(int, sys.argv[2:]):
        mapped[at : at + 8] = b"Ben's!!!"
"""


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world:
        ana, disk = world.found("ana", 0), world.root / "ben"
        put(ana, "index.bin", os.urandom(20_000_000))
        ana.do("sync")
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk)
        try:
            with mounted(world, ana) as (ben, place):
                argv = [sys.executable, "-c", PROGRAM, str(place / "index.bin"), *map(str, PLACES)]
                said = subprocess.run(argv, capture_output=True, text=True, timeout=60).stderr[-60:]
                status = ben.attempt("sync")[0]
                ana.do("sync")
                saved = (ana.folder / "index.bin").read_bytes()
                lost = sum(saved[at : at + 8] != b"Ben's!!!" for at in PLACES)
                expect(not lost, f"{lost} of {len(PLACES)} writes are lost; `sync` exits {status}; the program's errors: {said!r}")
                return "every write is saved"
        finally:
            unmount(disk)
