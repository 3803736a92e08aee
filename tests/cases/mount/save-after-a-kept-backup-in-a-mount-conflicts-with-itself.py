"""Ben moves a version that he has not seen out of the way, and writes a new file in its place. His next save conflicts with that one.

Right: Ana's version is under its new name, and Ben's file has his last text. CONTROL=1: he has read her version.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, shown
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
            if CONTROL:
                shown(place)
            for script in "mv story kept; echo one > story", "echo two > t; mv t story":
                subprocess.run(["sh", "-ec", script], cwd=place, check=True)
                ben.do("sync")
            files = agree(ben, place, ana)
            expect(files == {"kept": b"\0hers", "story": b"two\n"}, f"{files} are left")
            return "there is no conflict"
