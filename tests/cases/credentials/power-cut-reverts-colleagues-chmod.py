"""After a power cut, a device whose user did nothing takes back a colleague's `chmod`, for everyone.

A colleague makes a file private. This device applies the new mode, and notes that durably in its index
without flushing the file. The power fails, the old mode is back, and the device publishes it as its
user's change. The home and the folder share one btrfs disk with default options.

A power cut loses nothing saved, and a folder never returns to an ancestor version. Exits 0 if the
colleague's file is still private. With CONTROL=1 the disk is flushed before the cut.

The cut is a copy of the loop device's image, which holds just what the file system has sent to its
disk. It needs root, loop devices and mkfs.btrfs.
"""

import contextlib
import time

import rig
from disks import run, unmount
from rig import CONTROL
from world import Device, World


def mode(device: Device) -> int:
    return (device.folder / "sources.txt").stat().st_mode & 0o777


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        image, after_cut, disk = world.root / "disk.img", world.root / "cut.img", world.root / "data"
        disk.mkdir()
        run("truncate", "-s", "128M", image)
        run("mkfs.btrfs", "-q", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)

        ben, ana = world.found("ben", 0), Device(world, "ana")
        ana.home, ana.folder = disk / "home", disk / "newsroom"
        ana.do("init", "ana")
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        (ben.folder / "sources.txt").write_text("the harbour master\n")
        (ben.folder / "sources.txt").chmod(0o644)
        ben.do("sync")
        ana.do("sync")
        run("sync", "-f", disk)

        time.sleep(0.1)
        (ben.folder / "sources.txt").chmod(0o600)
        ben.do("sync")
        ana.do("sync")
        rig.expect(mode(ana) == 0o600, "the new mode did not arrive")
        if CONTROL:
            run("sync", "-f", disk)
        run("cp", "--sparse=always", image, after_cut)  # the power fails here

        run("umount", disk)
        image.unlink()
        run("mount", "-o", "loop", after_cut, disk)
        ana.do("sync")
        ben.do("sync")
        rig.expect(mode(ben) == 0o600, f"the colleague's private file has the mode {mode(ben):o} again")
        return "the file is still private"


rig.bar(check)
