"""Twelve stories are turned into noise and saved, before the brake holds the other 18. Ana, who has not synced, edits some of each.

Ben's `deletions --undo` exits 0, and leaves noise as one side of each conflict, at times under the story's own name.

Right: everyone has 30 stories, with her edits and no noise. CONTROL=1 leaves her edits out.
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
        hers = {} if CONTROL else {name: STORIES[name] + b"and ends\n" for name in list(STORIES)[2:18]}
        for name, data in hers.items():
            put(ana, name, data)
        for names, status in (list(STORIES)[:12], 0), (list(STORIES)[12:], NOT_FINISHED):
            for name in names:
                (ben.folder / name).write_bytes(os.urandom(900))
            expect(ben.attempt("sync")[0] == status, "setting up: the noise")
        for device in ana, ben:
            device.attempt("sync")
        ben.do("deletions", ben.folder, "--undo")
        settle(ben, ana)
        wrong = sorted({name for name, _ in tree(ana).items() ^ (STORIES | hers).items()})
        expect(not wrong, f"Ana has other files than the stories, at {wrong}")
        return "no noise is left"
