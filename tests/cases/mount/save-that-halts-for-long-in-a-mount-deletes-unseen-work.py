"""A save begins by removing the file. A `sync`, or more than 5 s, comes before the new one. A colleague's unseen version is deleted.

Right: both sides are kept. CONTROL=1 writes the new file at once.
"""

import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

NAMES = "synced", "slow"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in NAMES:
                put(ana, name, b"\0first " + name.encode())
            agree(ben, place, ana)
            for name in NAMES:
                put(ana, name, b"\0hers " + name.encode())
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            for name in NAMES:
                (place / name).unlink()
                if name == "synced" and not CONTROL:
                    ben.do("sync")
                elif not CONTROL:
                    time.sleep(9)
                (place / name).write_bytes(b"\0his")
            files = agree(ben, place, ana).values()
            lost = [name for name in NAMES if b"\0hers " + name.encode() not in files]
            expect(not lost, f"Ana's versions of {lost} are only in the history")
            return "both sides of each are kept"
