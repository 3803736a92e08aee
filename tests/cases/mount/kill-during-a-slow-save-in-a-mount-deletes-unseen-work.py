"""A script in a mount saves over a colleague's unseen version by way of a backup. Cranny is killed before the stores have that, and the script saves again.

Right: both sides are kept, and nothing else. CONTROL=1 leaves the kill out.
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

            def shell(line: str) -> None:
                subprocess.run(["sh", "-ec", line], cwd=place, check=True)

            put(ana, "plan", b"\0first")
            agree(ben, place, ana)
            put(ana, "plan", b"\0hers")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: (place / "plan").stat().st_size == 5, 60, "setting up: her version")
            ben.disconnect()
            shell(r"mv plan old; printf '\0draft' > plan")
            time.sleep(3)  # the save begins
            ben.attempt("pause")
            shell("echo note > other")
            time.sleep(2)
            if not CONTROL:
                ben.kill()
            ben.reconnect()
            if not CONTROL:
                restart(ben, place)
            shell(r"rm old other plan; printf '\0his' > plan")
            ben.attempt("resume")
            files = agree(ben, place, ana)
            expect(sorted(it or b"" for it in files.values()) == [b"\0hers", b"\0his"], f"everyone has {files}")
            return "both sides are kept"
