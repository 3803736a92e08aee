"""A file that is taken back from a mount's trash, once its deletion is saved, goes on with its history."""

import os

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for text in b"first", b"second":
                put(ana, "story.txt", text)
                agree(ben, place, ana)
            (trash := place / ".Trash-1000/files").mkdir(parents=True)
            for old, new in (place, trash), (trash, place):
                os.rename(old / "story.txt", new / "story.txt")
                ben.do("sync")
            ana.do("sync")
            versions = len(ana.do("history", ana.folder / "story.txt"))
            expect((ana.folder / "story.txt").read_bytes() == b"second" and versions == 4, f"it has {versions} versions")
            return "it has its history"
