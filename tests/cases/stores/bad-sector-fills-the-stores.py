"""One unreadable block in a large file makes `run` fill the stores, and then nobody can save.

A 40 MB video has a bad block near its end. Each try uploads all that comes before that block under new
names, gives the file up, and leaves the upload in the stores. It tries again within 30 s, for ever.
The stores have room for five such videos. They are soon full, and a colleague's photo stays queued.

One skipped file never stops the rest, and large transfers resume. Exits 0 if the colleague can save a
minute later. With CONTROL=1 the block is sound.

The bad block is a changed byte in a btrfs image, whose checksum then fails. It needs root, loop
devices and mkfs.btrfs.
"""

import contextlib
import mmap
import os
import time

import rig
from disks import machine, run, unmount
from rig import CONTROL, present
from world import World

VIDEO, ROOM = 40_000_000, 200_000_000


def check() -> str:
    rig.need_root()
    with World(0) as world, contextlib.ExitStack() as cleanup:
        image, disk, store = world.root / "disk.img", world.root / "data", world.root / "store"
        disk.mkdir()
        run("truncate", "-s", "256M", image)
        run("mkfs.btrfs", "-q", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)

        host, ana, ben = (machine(world, name) for name in ("host", "ana", "ben"))
        server = host.spawn([rig.program("cranny-lab"), "store", "--listen", "127.0.0.1:0", "--dir", store, "--capacity", ROOM])
        url = present(server.stdout).readline().decode().strip()
        ana.folder = disk / "newsroom"
        ana.do("init", "ana")
        ben.do("init", "ben")
        ben.do("create", ben.folder, "--store", f"{url}/space", "--staleness", "0s")
        ben.start()
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)

        video = os.urandom(VIDEO)
        (ana.folder / "interview.mp4").write_bytes(video)
        run("umount", disk)
        if not CONTROL:
            with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as blocks:
                blocks[blocks.find(video[-100_000:][:32])] ^= 1
        run("mount", "-o", "loop", image, disk)

        ana.start()
        time.sleep(60)
        (ben.folder / "photo.jpg").write_bytes(os.urandom(6_000_000))
        status, _, text = ben.attempt("sync", timeout=30)
        used = sum(file.stat().st_size for file in store.rglob("*") if file.is_file()) // 10**6
        figure = f"the store holds {used} MB for a 40 MB video; the colleague's `sync` exits {status} {text[-200:]!r}"
        rig.expect(status == 0, figure)
        return figure


rig.bar(check)
