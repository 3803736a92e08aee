"""Ben's `project/.crannyignore` ignores recordings, of which there are none yet. In his mount he renames the project, and then records there.

Right: the rename is refused until the rules are copied, and the recording stays here. CONTROL=1 records first.
"""

import time

import rig
from folders import put, tree
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, "project/.crannyignore", b"*.wav\n")
            time.sleep(3)
            (place / "project").mkdir(exist_ok=True)
            (place / "project/story.txt").write_text("the story")
            if CONTROL:
                (place / "project/first.wav").write_text("a voice")
            ben.do("sync")
            if error_of(lambda: (place / "project").rename(place / "final")):
                put(ben, "final/.crannyignore", b"*.wav\n")
                time.sleep(2)
                (place / "project").rename(place / "final")
            (place / "final/interview.wav").write_text("the driver")
            for device in (ben, ana) * 2:
                device.do("sync")
            expect(list(tree(ana)) == ["final/story.txt"], f"Ana has {list(tree(ana))}")
            return "the recording stays"
