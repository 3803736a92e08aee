"""A mount's `fsync` succeeds although the disk has refused the file's bytes, and the file is lost.

Ben's disk is a thin one, as a virtual machine's, and its host has no room for a few seconds. The mount's own sync in the background
gets the error and drops it. Linux reports such an error once, so the program's `fsync` succeeds. Then the laptop is restarted.

Right: a file whose `fsync` succeeded survives. The write, the close or the `fsync` may fail instead.
CONTROL=1 leaves the host its room.
"""

import contextlib
import os
import time

import rig
from disks import run, unmount
from folders import stop
from mounts import error_of, mounted, need_fuse, restart
from rig import CONTROL, expect
from world import World

STORY = os.urandom(4 << 20)


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        ana, host, disk = world.found("ana", 0), world.root / "host", world.root / "ben"
        for folder in host, disk:
            folder.mkdir()
            stack.callback(unmount, folder)
        run("mount", "-t", "tmpfs", "-o", "size=150M", "tmpfs", host)
        run(rig.need("mkfs.ext4"), "-q", "-b4096", host / "image", "100M")
        # The journal, the tables and the first files are backed, so that only new data fails.
        run("fallocate", "-l", "14M", host / "image")
        run("mount", "-o", "loop,noinit_itable", host / "image", disk)
        with mounted(world, ana) as (ben, place):
            ben.disconnect()
            time.sleep(3)
            run("sync", "-f", disk)
            if not CONTROL:
                free = os.statvfs(host)
                (host / "filler").write_bytes(bytes(free.f_bavail * free.f_frsize - (1 << 20)))

            def save() -> None:
                with open(place / "story.odt", "wb", buffering=0) as file:
                    file.write(STORY)
                    (place / "note.txt").write_text("any other change has the spool synced\n")
                    time.sleep(3)
                    (host / "filler").unlink(missing_ok=True)
                    os.fsync(file)

            if error := error_of(save):
                return f"the program is told: {os.strerror(error)}"
            stop(ben)
            run("umount", disk)
            run("mount", "-o", "loop", host / "image", disk)
            ben.reconnect()
            restart(ben, place)
            error = error_of((place / "story.odt").read_bytes)
            expect(
                not error, f"`fsync` succeeded, and the file now gives: {os.strerror(error or 0)}. `sync` exits {ben.attempt('sync')[0]}"
            )
            expect((place / "story.odt").read_bytes() == STORY, "the file has other bytes")
            return "the file survives"
