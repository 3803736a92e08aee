"""A program writes an encrypted copy beside each of 30 stories in Ben's mount. Those are saved. It then moves each over its story.

Right: that is held, whether or not the mount has the copies' bytes at hand, and `--undo` brings the stories back.
CONTROL=1 saves nothing before the moves.
"""

import os

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, NOT_FINISHED, expect
from world import World

STORIES = {f"story-{number}.txt": b"story number %d goes on\n" % number * 30 for number in range(30)}


@rig.bar
def check() -> str:
    need_fuse()
    for writer in "ben", "ana":
        with World(1) as world:
            ana = world.found("ana", 0)
            with mounted(world, ana) as (ben, place):
                for name, data in STORIES.items():
                    put(ana, name, data)
                agree(ben, place, ana)
                if CONTROL:
                    ben.do("pause")
                for name in STORIES:
                    ((place if writer == "ben" or CONTROL else ana.folder) / f"{name}.enc").write_bytes(os.urandom(9000))
                if not CONTROL:
                    for device in ana, ben, ana:
                        device.do("sync")
                    ben.do("pause")
                for name in STORIES:
                    (place / f"{name}.enc").rename(place / name)
                ben.do("resume")
                expect(ben.attempt("sync")[0] == NOT_FINISHED, f"the brake does not hold the noise that {writer} wrote")
                ana.do("sync")
                expect(STORIES.items() <= tree(ana).items(), "Ana has lost the stories before any answer")
                ben.do("deletions", ben.folder, "--undo")
                expect(STORIES.items() <= agree(ben, place, ana).items(), "the stories are not back")
    return "the noise is held, and the stories come back"
