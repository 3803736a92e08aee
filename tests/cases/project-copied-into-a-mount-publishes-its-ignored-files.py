"""Ben copies a project that has its own `.crannyignore` into his mount. `cp` is refused that one file, and copies the rest.

Right: the file that it ignores stays here, as in a folder. CONTROL=1 first puts the rules in the space's folder.
"""

import subprocess
import time

import rig
from folders import put, tree
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (project := world.root / "project").mkdir()
            for name, text in (".crannyignore", "sources.txt\n"), ("sources.txt", "the driver"), ("story.txt", "the story"):
                (project / name).write_text(text)
            if CONTROL:
                put(ben, "project/.crannyignore", b"sources.txt\n")
                time.sleep(3)
            subprocess.run(["cp", "-r", project, place], capture_output=True)
            for device in (ben, ana) * 2:
                device.do("sync")
            expect("project/sources.txt" not in tree(ana), f"Ana has {list(tree(ana))}")
            return "the ignored file stays"
