"""A failing disk, or a wiper, overwrites 30 stories with zeros.

Right: that is held as noise is, and `--undo` brings them back. CONTROL=1 writes noise.
"""

import os

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, NOT_FINISHED, expect
from world import World

STORIES = {f"story-{number}.txt": b"story number %d goes on\n" % number * 30 for number in range(30)}


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        for name, data in STORIES.items():
            put(ana, name, data)
        settle(ana, ben)
        expect(tree(ben) == STORIES, "setting up: the stories")
        for name, data in STORIES.items():
            (ben.folder / name).write_bytes(os.urandom(len(data)) if CONTROL else bytes(len(data)))
        expect(ben.attempt("sync")[0] == NOT_FINISHED, "nothing is held")
        ben.do("deletions", ben.folder, "--undo")
        settle(ben, ana)
        expect(tree(ana) == tree(ben) == STORIES, "the stories are not back")
        return "they are held, and come back"
