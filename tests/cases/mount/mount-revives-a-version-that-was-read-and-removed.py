"""A program in a mount removes a colleague's unseen version, and she restores it. It reads that, removes it again, and makes a new file.

Right: only the new file is left. CONTROL=1 reads her version before the first removal too.
"""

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
            file = place / "plan"
            put(ana, "plan", b"\0first")
            agree(ben, place, ana)
            put(ana, "plan", b"\0hers")
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            if CONTROL:
                agree(ben, place, ana)
            file.unlink()
            expect(not agree(ben, place, ana), "setting up: the removal")
            ana.do("restore", ana.folder / "plan")
            expect(agree(ben, place, ana) == {"plan": b"\0hers"}, "setting up: the restore")
            file.unlink()
            agree(ben, place, ana)
            file.write_bytes(b"\0his")
            files = agree(ben, place, ana)
            expect(files == {"plan": b"\0his"}, f"everyone has {files}")
            return "what was read and removed stays away"
