"""A `restore --version` that waits behind a download replaces an edit that a colleague saves after it was given, with no conflict copy.

Ben restores `story.txt` while `cranny run` fetches a film, so the command waits. Ten seconds later Ana saves a new text there.

Right: her text stays, beside his or because the command refuses. CONTROL=1 leaves the film out.
"""

import os
import time

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, expect, wait_until
from world import World, thread

LATER = b"written after the command was given"


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "desk/story.txt", b"as it was")
        ben = join(world, ana, "ben")
        settle(ana, ben)
        version = ben.do("history", story := ben.folder / "desk/story.txt")[0]["version"]
        put(ben, "desk/story.txt", b"spoiled")
        settle(ben, ana)
        ben.do("limit", ben.folder, "--down", "1MB")
        ben.start()
        if not CONTROL:
            put(ana, "film.mov", os.urandom(50_000_000))
            ana.do("sync")
            wait_until(lambda: any(it.who == "ben" and it.size > 10**6 for it in world.requests), 40, "setting up: the download")

        answers = []
        restoring = thread(lambda: answers.append(ben.attempt("restore", story, "--version", version, timeout=120)[0]))
        time.sleep(10)
        ana.do("sync")
        put(ana, "desk/story.txt", LATER)
        ana.do("sync")
        restoring.join()
        settle(ben, ana)
        expect(LATER in tree(ana).values(), f"`restore` exits {answers[0]}, and Ana's later work is gone: {list(tree(ana))}")
        return "the later work stays"
