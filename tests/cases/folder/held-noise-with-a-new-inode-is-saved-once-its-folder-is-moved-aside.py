"""In Ben's folder a program replaces 25 stories with noise, each by way of a temporary file. The brake holds that.

He moves the damaged folder aside and starts a new one from templates. The held files have other inodes than the recorded ones, so
nothing ties them to their documents: the noise and the templates are saved with no answer, and Ana loses the stories.

Right: the stories are still in Ana's folder, or are back after `--undo`. CONTROL=1 writes the noise in place.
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
        for name in STORIES:
            put(ben, spare := name if CONTROL else "desk/spare", os.urandom(2000))
            (ben.folder / spare).rename(ben.folder / name)
        expect(ben.attempt("sync")[0] == NOT_FINISHED, "setting up: the noise is not held")
        (ben.folder / "desk").rename(ben.folder / "damaged")
        for name in STORIES:
            put(ben, name, b"a template")
        status = ben.attempt("sync")[0]
        ben.attempt("deletions", ben.folder, "--undo")
        for device in ben, ana:
            device.attempt("sync")
        kept = len(set(STORIES.values()) & set(tree(ana).values()))
        expect(kept == len(STORIES), f"`sync` exits {status}, and after `--undo` Ana has {kept} of {len(STORIES)} stories")
        return "the stories are kept"
