"""The last program of format 3 holds a project that was copied into a mount without its rules. Ben then updates.

Right: the hold lasts until the rules are in the space's folder. CONTROL=1 uses one program throughout.
"""

import rig
from folders import put, settle, tree, use_program
from mounts import error_of, mounted, need_fuse, restart
from releases import everyone_on
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world, everyone_on(rig.program("cranny") if CONTROL else rig.release(3)):
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (place / "project").mkdir()
            error_of((place / "project/.crannyignore").touch)
            for name in "sources.txt", "story.txt":
                (place / "project" / name).write_text(name)
            ben.do("sync")
            use_program(ben, rig.program("cranny"))
            restart(ben, place)
            settle(ben, ana)
            expect(not tree(ana), f"after the update, Ana has {tree(ana)}")
            put(ben, "project/.crannyignore", b"sources.txt\n")
            settle(ben, ana)
            expect(list(tree(ana)) == ["project/story.txt"], f"with the rules, Ana has {tree(ana)}")
            return "the hold has lasted"
