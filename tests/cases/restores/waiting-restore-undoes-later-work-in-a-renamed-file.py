"""A `restore --at` that waits behind a download takes back an edit that is made after it was given, if that file has been renamed.

Ben runs `restore desk --at WHEN` while `cranny run` fetches a film, so the command waits. Ten seconds later Ana renames `draft.txt`,
which had not changed since WHEN, adds to it, and is told that it is saved. When the film has arrived, the old command takes that
back for everyone, and exits 0.

Right: it leaves alone what has changed since it was given, as it does with no rename. CONTROL=1 leaves the rename out.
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
        put(ana, "desk/draft.txt", b"a draft")
        ben = join(world, ana, "ben")
        settle(ana, ben)
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        put(ben, "desk/story.txt", b"spoiled")
        settle(ben, ana)
        ben.do("limit", ben.folder, "--down", "1MB")
        ben.start()
        put(ana, "film.mov", os.urandom(50_000_000))
        ana.do("sync")
        wait_until(lambda: any(it.who == "ben" and it.size > 10**6 for it in world.requests), 40, "setting up: the download")

        answers = []
        restoring = thread(lambda: answers.append(ben.attempt("restore", ben.folder / "desk", "--at", moment, timeout=120)[0]))
        time.sleep(10)
        file = (ana.folder / "desk/draft.txt").rename(ana.folder / ("desk/draft.txt" if CONTROL else "desk/final.txt"))
        ana.do("sync")
        file.write_bytes(LATER)
        ana.do("sync")
        restoring.join()
        settle(ben, ana)
        expect(LATER in tree(ana).values(), f"`restore` exits {answers[0]}, and Ana's later work is gone: {list(tree(ana))}")
        return "the later work stays"
