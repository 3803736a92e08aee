"""An admin whose disk is nearly full revokes two devices. First it has room for two of a film's blobs, and then for none.

Right: both moves end, the film is whole, and no safety copy is left. CONTROL=1 has room for all.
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
    with World(3) as world, contextlib.ExitStack() as stack:
        disk = world.root / "ana"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk)
        stack.callback(unmount, disk)
        ana = found(world, "ana", world.stores)
        ana.do("evict", ana.folder)
        ben, *lost = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "phone", "tablet"))
        put(ben, "film.mov", film := os.urandom(60 * MIB))
        ben.do("sync")
        for device, room in zip(lost, (14 * MIB, 5 * MIB), strict=True):
            ben.do("evict", ben.folder / "film.mov")
            if not CONTROL:
                (disk / f"filler-{room}").write_bytes(bytes(shutil.disk_usage(disk).free - room))
            status, _, text = ana.revoke(device, timeout=120)
            expect(status == 0, f"with {room // MIB} MiB of room, `revoke` exits {status}: {text[-200:]}")
            left = [it for it in ana.home.rglob("*") if it.parent.suffix == ".moving"]
            expect(not left, f"{len(left)} safety copies are left")
            ben.do("get", ben.folder / "film.mov")
            expect(tree(ben) == {"film.mov": film}, "the film has other bytes")
        return "both moves end"
