"""Ana saves an archive. Ben adds a file to it with `tar rf` in his mount, which keeps all of hers. It still becomes a conflict.

What tar reads counts for nothing, although it updates the archive from that.

Right: there is one archive. CONTROL=1 reads it with `cat` first.
"""

import subprocess

import rig
from folders import tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect, prepare
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            subprocess.run(["sh", "-ec", "echo a > a; tar cf all.tar a"], cwd=ana.folder, check=True)
            for device in ana, ben:
                device.do("sync")
            prepare((place / "all.tar").exists, "her archive")
            subprocess.run(["sh", "-ec", "cat all.tar > /dev/null; " * CONTROL + "echo b > b; tar rf all.tar b"], cwd=place, check=True)
            agree(ben, place, ana)
            expect(len(tree(ana)) == 3, f"everyone has {list(tree(ana))}")
            return "there is one archive"
