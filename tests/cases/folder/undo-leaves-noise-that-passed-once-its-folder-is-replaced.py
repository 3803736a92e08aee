"""Noise overwrites 25 stories in Ben's folder. The first 11 are saved before the brake closes. He moves the folder aside, and starts from templates.

`--undo` should also bring back what the burst took before the brake closed. It exits 0 and leaves those 11 as noise.

Right: all the stories are back. CONTROL=1 only moves the folder aside.
"""

import os

import rig
from folders import join, put, settle, tree
from rig import CONTROL, NOT_FINISHED, expect
from world import World

STORIES = {f"desk/{number}.txt": b"story number %d goes on\n" % number * 60 for number in range(25)}


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        for name, data in STORIES.items():
            put(ana, name, data)
        settle(ana, ben)
        for names, status in (list(STORIES)[:11], 0), (list(STORIES)[11:], NOT_FINISHED):
            for name in names:
                put(ben, name, os.urandom(2000))
            expect(ben.attempt("sync")[0] == status, "setting up: the brake")
        (ben.folder / "desk").rename(ben.folder / "damaged")
        for name in [] if CONTROL else STORIES:
            put(ben, name, b"a template")
        ben.attempt("sync")
        status = ben.attempt("deletions", ben.folder, "--undo")[0]
        for device in ben, ana:
            device.attempt("sync")
        kept = len(set(STORIES.values()) & set(tree(ana).values()))
        expect(kept == len(STORIES), f"`--undo` exits {status}, and Ana has {kept} of {len(STORIES)} stories")
        return "the stories are back"
