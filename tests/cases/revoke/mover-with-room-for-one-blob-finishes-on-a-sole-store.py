"""A space has a single store. An admin whose disk has room for one of a film's blobs, and little more, revokes a phone.

Right: the move ends, as it did in release 0.3.0, and the film is whole. CONTROL=1 has room for all.
"""

import contextlib
import os
import shutil

from disks import run, unmount
from folders import found, join, put, tree
from rig import CONTROL, bar, expect, need_root
from world import World

MIB = 1 << 20


@bar
def check() -> str:
    need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        disk = world.root / "ana"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=60M", "tmpfs", disk)
        stack.callback(unmount, disk)
        ana = found(world, "ana", world.stores)
        ana.do("evict", ana.folder)
        ben, phone = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "phone"))
        put(ben, "film.mov", film := os.urandom(30 * MIB))
        ben.do("sync")
        ben.do("evict", ben.folder / "film.mov")
        if not CONTROL:
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 7 * MIB))
        status, _, text = ana.revoke(phone, timeout=90)
        expect(status == 0, f"`revoke` exits {status}: {text[-300:]}")
        ben.do("get", ben.folder / "film.mov")
        expect(tree(ben) == {"film.mov": film}, "the film has other bytes")
        return "the move ends"
