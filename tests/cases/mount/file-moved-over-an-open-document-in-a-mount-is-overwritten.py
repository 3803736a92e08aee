"""An editor has read `story.odt` in a mount. Ana saves her rewrite as `story-ana.odt`, and Ben moves that over `story.odt` without opening it
in that editor. The editor then saves its old text with a change.

Right: both are kept, since that program never saw her version. CONTROL=1 has Ana make the move.
"""

import subprocess

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):

            def settle() -> None:
                for device in (ben, ana) * 2:
                    device.do("sync")

            put(ana, "story.odt", b"first\n")
            agree(ben, place, ana)  # this process is the editor
            put(ana, "story-ana.odt", b"ana's rewrite\n")
            settle()
            rig.wait_until((place / "story-ana.odt").exists, 60, "setting up: her file")
            subprocess.run("cat story-ana.odt", shell=True, cwd=place, check=True)
            subprocess.run("mv story-ana.odt story.odt", shell=True, cwd=ana.folder if CONTROL else place, check=True)
            settle()
            rig.wait_until(lambda: (place / "story.odt").stat().st_size > 6, 60, "setting up: the move")
            (place / "story.odt").write_bytes(b"first\nben\n")
            settle()
            expect(any(b"ana's" in data for data in tree(ana).values()), f"her rewrite is gone, with no conflict: {tree(ana)}")
            return "both are kept"
