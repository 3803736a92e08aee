"""A script removes a file in a mount, and writes it again over a minute later. A colleague's unseen version is deleted.

Right: both sides are kept. CONTROL=1 halts for 9 s.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "story", b"\0first")
            agree(ben, place, ana)
            put(ana, "story", b"\0hers")
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            subprocess.run(["sh", "-ec", f"rm story; sleep {9 if CONTROL else 63}; echo his > story"], cwd=place, check=True)
            expect(b"\0hers" in agree(ben, place, ana).values(), "Ana's version is only in the history")
            return "both sides are kept"
