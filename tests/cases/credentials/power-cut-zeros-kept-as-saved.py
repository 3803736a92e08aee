"""After a power cut, zeros stand where saved text was, `sync` says SAFE, and the next edit spreads them.

The home and the folder share one ext4 disk with default options. The user appends a line to a file.
Cranny uploads it and says SAFE without flushing the file, and its own database's flush commits the
file's new size and times. The power fails. The file comes back with the very stamp that the index
holds, and zeros in place of the line. Cranny never reads it again, and so never fetches it again. The
user's next append publishes the zeros over the saved line, on every device.

A power cut loses nothing saved, and a file that the disk zeroed is fetched again, not published.
Exits 0 if the saved line is in both folders at the end. With CONTROL=1 the disk is flushed before the cut.

The cut is a copy of the loop device's image, which holds just what the file system has sent to its
disk. It needs root, loop devices and mkfs.ext4.
"""

import contextlib
import time

import rig
from disks import run, unmount
from rig import CONTROL
from world import Device, World

LINES = b"Monday: called the harbour master\n", b"Tuesday: the source named the ship\n", b"Wednesday: filed\n"


def append(device: Device, line: bytes) -> None:
    with open(device.folder / "log.txt", "ab") as file:
        file.write(line)


def text(device: Device) -> bytes:
    return (device.folder / "log.txt").read_bytes()


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        image, after_cut, disk = world.root / "disk.img", world.root / "cut.img", world.root / "data"
        disk.mkdir()
        run("truncate", "-s", "32M", image)
        run("mkfs.ext4", "-q", "-b", "4096", "-I", "256", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)

        ben = world.found("ben", 0)
        ana = Device(world, "ana")
        ana.home, ana.folder = disk / "home", disk / "newsroom"
        ana.do("init", "ana")
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        ana.start()
        append(ana, LINES[0])
        rig.wait_until(lambda: text(ben) == LINES[0], 30, "the first line")
        time.sleep(2)
        run("sync", "-f", disk)

        append(ana, LINES[1])
        rig.wait_until(lambda: ana.attempt("status")[1][0]["state"] == "in-sync", 30, "SAFE")
        if CONTROL:
            run("sync", "-f", disk)
        ana.kill()
        run("cp", "--sparse=always", image, after_cut)  # the power fails here
        rig.wait_until(lambda: LINES[1] in text(ben), 30, "the colleague's copy of the saved line")

        run("umount", disk)
        run("mount", "-o", "loop", after_cut, disk)
        status, lines, _ = ana.attempt("sync")
        print(f"after the cut `sync` exits {status} and says {lines[0]['state']}; the file holds {text(ana)}")
        append(ana, LINES[2])
        ana.do("sync")
        ben.do("sync")
        rig.expect(all(LINES[1] in text(device) for device in (ana, ben)), f"the saved line is gone: the colleague has {text(ben)}")
        return "the saved line is still there"


rig.bar(check)
