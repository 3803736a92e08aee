"""An admin whose disk has 40 MiB left revokes a phone. The move is larger, and keeps each blob on that disk for the stores' staleness.

Right: the user's own programs keep a fair share of the room throughout. CONTROL=1 has room for all.
"""

import contextlib
import os
import shutil

from disks import run, unmount
from folders import join, put
from rig import CONTROL, after, bar, expect, need_root
from world import World, thread

MIB = 1 << 20


@bar
def check() -> str:
    need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        disk = world.root / "ana"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk)
        stack.callback(unmount, disk)
        ana = world.found("ana", 4)
        ana.do("evict", ana.folder)
        ben, phone = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "phone"))
        put(ben, "film.mov", os.urandom(70 * MIB))
        ben.do("sync", timeout=120)
        if not CONTROL:
            (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 40 * MIB))
        statuses: list[int] = []
        move, least = thread(lambda: statuses.append(ana.revoke(phone)[0])), 40 * MIB
        while after(0.05) and move.is_alive():
            least = min(least, shutil.disk_usage(disk).free)
        expect(statuses == [0], f"`revoke` exits {statuses}")
        figure = f"the disk had at least {least // MIB} MiB left"
        expect(least >= 15 * MIB, figure)
        return figure
