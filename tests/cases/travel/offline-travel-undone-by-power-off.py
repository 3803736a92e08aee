"""`travel --offline` exits 0, the laptop is switched off hard, and the documents are back in the folder.

The home and the folder share one ext4 disk with default options. Plain `travel` flushes the disk after
it has removed the files; `travel --offline` does not. If the power goes within the file system's commit
interval, as when someone in a queue holds the button, every document is there again under its name.

`travel` exits 0 only if the folders are gone or empty. Exits 0 if no document is on the disk after the
cut. With CONTROL=1 it is plain `travel`.

The cut is a copy of the loop device's image, which holds just what the file system has sent to its
disk. It needs root, loop devices and mkfs.ext4.
"""

import contextlib

import rig
from disks import run, unmount
from rig import CONTROL
from world import Device, World


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        image, after_cut, disk = world.root / "disk.img", world.root / "cut.img", world.root / "data"
        disk.mkdir()
        run("truncate", "-s", "32M", image)
        run("mkfs.ext4", "-q", "-b", "4096", "-I", "256", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)

        ben, ana = world.found("ben", 0), Device(world, "ana")
        ana.home, ana.folder = disk / "home", disk / "newsroom"
        ana.do("init", "ana")
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        for number in range(10):
            (ben.folder / f"source-{number}.txt").write_text(f"the name of source {number}\n")
        ben.do("sync")
        ana.do("sync")
        run("sync", "-f", disk)

        ana.do("travel", *([] if CONTROL else ["--offline"]))
        rig.expect(not ana.folder.exists(), "`travel` left the folder")
        run("cp", "--sparse=always", image, after_cut)  # the power goes here

        run("umount", disk)
        run("mount", "-o", "loop", after_cut, disk)
        back = [file for file in ana.folder.glob("*.txt") if b"the name of" in file.read_bytes()]
        rig.expect(not back, f"`travel` exited 0, and after the cut {len(back)} of 10 documents are in the folder")
        return "no document came back"


rig.bar(check)
