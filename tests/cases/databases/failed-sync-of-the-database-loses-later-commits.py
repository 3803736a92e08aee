"""Ana's home is on a thin disk, as a virtual machine's, whose host has no room for a few seconds. Linux reports the failed sync once, and
never writes those pages of the database's log. Later she invites Ben, and then the power fails.

Right: the invite, which the database had synced, still lets him in. CONTROL=1 leaves the host its room.
"""

import contextlib
import os
import shutil

import rig
from disks import run, unmount
from folders import found, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    rig.need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        ana, host, former = found(world, "ana", world.stores), world.root / "host", world.root / "former"
        ana.home.rename(former)
        for folder in host, ana.home:
            folder.mkdir()
            stack.callback(unmount, folder)
        run("mount", "-t", "tmpfs", "-o", "size=150M", "tmpfs", host)
        run(rig.need("mkfs.ext4"), "-q", "-b4096", host / "image", "100M")
        run("fallocate", "-l", "14M", host / "image")
        run("mount", "-o", "loop,noinit_itable", host / "image", ana.home)
        # The journal and the tables are backed. These files use up the rest of that, so that only new data fails.
        (ana.home / "padding").mkdir()
        for number in range(400):
            (ana.home / "padding" / str(number)).write_bytes(bytes(32 << 10))
        run("cp", "-aT", former, ana.home)
        run("sync", "-f", ana.home)

        ana.start()
        for number in range(300):
            put(ana, os.urandom(40).hex(), b"%d" % number)
        ana.do("sync")
        if not CONTROL:
            free = os.statvfs(host)
            (host / "filler").write_bytes(bytes(free.f_bavail * free.f_frsize))
        # New dates are noted with no sync, and a new file then has the log synced.
        for number in range(3):
            for name in ana.names():
                os.utime(ana.folder / name, (number, number))
            ana.attempt("sync", timeout=5)
            put(ana, f"note-{number}", b"words")
            ana.attempt("sync", timeout=5)
        (host / "filler").unlink(missing_ok=True)
        ana.do("sync")

        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.kill()
        shutil.copy(host / "image", world.root / "image")
        run("umount", ana.home)
        run("mount", "-o", "loop", world.root / "image", ana.home)
        ana.start()
        ben = world.device("ben")
        status, _, text = ben.attempt("join", invite, ben.folder, timeout=60)
        expect(status == 0, f"after the power cut, `join` exits {status}: {text[:200]}")
        return "the invite survives"
