"""A mount is killed just after a file was read, and again just after one was written. The next save of each is a conflict with nobody.

Right: there is no conflict copy. CONTROL=1 lets 3 s pass before each kill.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "read", b"\0first")
            (place / "written").write_bytes(b"\0first")
            for device in ana, ben:
                device.do("sync")
            for script in "cat read", "echo second > t; mv t written":
                time.sleep(2)
                ben.do("sync")
                subprocess.run(["sh", "-ec", script], cwd=place, check=True, capture_output=True)
                time.sleep(3 if CONTROL else 0)
                restart(ben, place)
                ben.do("sync")
            subprocess.run(["sh", "-ec", "echo last > read; echo last > written"], cwd=place, check=True)
            files = agree(ben, place, ana)
            expect(files == {"read": b"last\n", "written": b"last\n"}, f"{files} are left")
            return "there is no conflict"
