"""After a power cut, a file that `status` had called saved is deleted on every device.

The folder is on a data disk (ext4, default options) and the home on the system disk. The user
makes one file, and saves another as editors do, by renaming a new file over it. Cranny uploads
both, notes that durably in its database, and says SAFE, without flushing the folder's disk. The power
fails before that disk's next commit. On restart the new file is missing and the other has its old
text. Cranny takes both for the user's doing: it publishes a deletion and the old text.

A power cut loses nothing saved, and no device deletes a file that no user removed. Exits 0 if both
saved texts are in the colleague's folder at the end. With CONTROL=1 the disk is flushed before the cut.

The cut is a copy of the loop device's image, which holds just what the file system has sent to its
disk. It needs root, loop devices and mkfs.ext4. With BTRFS=1 (and mkfs.btrfs) the home and the folder
share one btrfs disk, as on an ordinary laptop, and the same happens.
"""

import contextlib
import os
import time

import rig
from disks import run, unmount
from rig import CONTROL
from world import Device, World

BTRFS = os.environ.get("BTRFS") == "1"
SAVED = {"interview.txt": b"the only notes of the interview\n", "story.txt": b"second draft\n"}


def texts(device: Device) -> dict[str, bytes]:
    return {name: (device.folder / name).read_bytes() for name in device.names()}


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        image, after_cut, disk = world.root / "disk.img", world.root / "cut.img", world.root / "data"
        disk.mkdir()
        run("truncate", "-s", "128M" if BTRFS else "32M", image)
        run(*(["mkfs.btrfs"] if BTRFS else ["mkfs.ext4", "-b", "4096", "-I", "256"]), "-q", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)

        ben = world.found("ben", 0)
        ana = Device(world, "ana")
        ana.home, ana.folder = disk / "home" if BTRFS else ana.home, disk / "newsroom"
        ana.do("init", "ana")
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        ana.start()
        (ana.folder / "story.txt").write_bytes(b"first draft\n")
        rig.wait_until(lambda: texts(ben) == texts(ana), 30, "the first draft")
        time.sleep(6)
        run("sync", "-f", disk)

        (ana.folder / "interview.txt").write_bytes(SAVED["interview.txt"])
        (ana.folder / ".goutputstream-1").write_bytes(SAVED["story.txt"])
        os.rename(ana.folder / ".goutputstream-1", ana.folder / "story.txt")
        rig.wait_until(lambda: ana.attempt("status")[1][0]["state"] == "in-sync", 30, "SAFE")
        if CONTROL:
            run("sync", "-f", disk)
        ana.kill()
        run("cp", "--sparse=always", image, after_cut)  # the power fails here
        rig.wait_until(lambda: texts(ben) == SAVED, 30, "the colleague's copy of the saved work")

        run("umount", disk)
        image.unlink()
        run("mount", "-o", "loop", after_cut, disk)
        print("after the cut the disk holds", texts(ana))
        rig.expect(ana.attempt("sync")[0] == 0, "`sync` fails after the cut")
        ben.do("sync")
        rig.expect(set(SAVED.values()) <= set(texts(ben).values()), f"the colleague had {SAVED}, and now has {texts(ben)}")
        return "the saved work is still there"


rig.bar(check)
