"""Ben writes a file in his mount, and reads another. Ana only renames their folder. Ben then exports new versions over both.

Right: no conflict copy, since he has seen those very bytes. CONTROL=1 has Ben rename the folder.
"""

import subprocess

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
            put(ana, "draft/hers.pdf", b"hers\n")
            agree(ben, place, ana)
            subprocess.run("cat draft/hers.pdf && echo his > draft/his.pdf", shell=True, cwd=place, check=True)
            agree(ben, place, ana)
            top = place if CONTROL else ana.folder
            (top / "draft").rename(top / "final")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: (place / "final/his.pdf").exists(), 60, "setting up: the rename")
            subprocess.run("echo new hers > final/hers.pdf && echo new his > final/his.pdf", shell=True, cwd=place, check=True)
            files = {path: data for path, data in agree(ben, place, ana).items() if data}
            expect(files == {"final/hers.pdf": b"new hers\n", "final/his.pdf": b"new his\n"}, f"everyone has {files}")
            return "both are the next versions"
