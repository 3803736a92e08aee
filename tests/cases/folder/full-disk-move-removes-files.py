"""On a full disk, a colleague's move of some files removes them from this device.

The files are here and in step. A colleague moves them into a new directory. Cranny takes each out of
the folder, fails to make the directory, and then deletes the file that it took out. It has to be
downloaded again; if the stores are out of reach or the room is gone, it is under neither name.

On a full disk the old file stays whole, and a move transfers no content. Exits 0 if every file is
still in the folder, under either name. With CONTROL=1 the disk has room. It needs the right to mount a tmpfs.
"""

import contextlib
import itertools
import os
import subprocess
import time

import rig
from disks import unmount
from rig import CONTROL
from world import Device, World


def contents(device: Device) -> set[bytes]:
    return {file.read_bytes() for file in device.folder.glob("[!.]*/**/*.bin")}


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        disk = world.root / "data"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,nr_inodes=200", "tmpfs", disk], check=True)
        cleanup.callback(unmount, disk)
        ben, ana = world.found("ben", 0), world.device("ana")
        ana.folder = disk / "newsroom"
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        (ben.folder / "drafts").mkdir()
        (ben.folder / "drafts" / "stays.bin").write_bytes(os.urandom(1000))
        for number in range(2):
            (ben.folder / "drafts" / f"{number}.bin").write_bytes(os.urandom(200_000))
        ben.do("sync")
        ana.do("sync")
        held = contents(ana)
        rig.expect(len(held) == 3, "the files did not arrive")

        with contextlib.suppress(OSError):
            for number in itertools.count() if not CONTROL else ():
                (disk / f"filler{number}").touch()
        (ben.folder / "2027" / "published").mkdir(parents=True)
        for number in range(2):
            os.rename(ben.folder / "drafts" / f"{number}.bin", ben.folder / "2027" / "published" / f"{number}.bin")
        time.sleep(1)
        ben.do("sync")
        status, _, _ = ana.attempt("sync")
        ana.attempt("sync")
        left = contents(ana)
        rig.expect(held <= left, f"`sync` exits {status}, and {len(held - left)} of the 2 moved files are under neither name")
        return "every file is still here"


rig.bar(check)
