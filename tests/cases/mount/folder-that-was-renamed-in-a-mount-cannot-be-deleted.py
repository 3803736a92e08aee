"""Ben has read a story in his mount, and Ana has edited it since. He renames its folder, and later deletes that.

He writes nothing over it. Yet the deletion does not hold: the folder comes back for everyone under its old name, with the story as a
conflict copy of nothing. If a file has that name by then, the file is pushed aside under a conflict's name.

Right: the story is deleted, as it is with no rename. CONTROL=1 deletes the folder under its first name.
"""

import subprocess

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect, prepare
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "sources/story.odt", b"\0first")
            agree(ben, place, ana)
            put(ana, "sources/story.odt", hers := b"\0first, and Ana's work")
            for device in ana, ben:
                device.do("sync")
            prepare(lambda: (place / "sources/story.odt").stat().st_size == len(hers), "her version")
            folder = place / "sources" if CONTROL else (place / "sources").rename(place / "finished")
            for device in ben, ana:
                device.do("sync")
            subprocess.run(["rm", "-r", folder], check=True)
            agree(ben, place, ana)
            expect(not tree(ana), f"after `rm -r finished` everyone has {list(tree(ana))}")
            return "the folder is deleted"
