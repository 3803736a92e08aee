"""A file that is given an earlier name again is deleted everywhere, if its device's first download is still going.

Ben has joined with an empty folder, and a large recording is slow to come. Meanwhile he renames `final.txt`,
which has arrived, back to `story.txt`. Adoption lasts until the folder is idle, so the file passes for an old
copy that he had before joining. It is removed, and the deletion of `final.txt` is published.

Right: no device deletes a file that no user removed.
CONTROL=1: the download has ended first.
"""

import os
import time

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

STORY = b"the story\n"


def once() -> str | None:
    """Gives up if the recording takes the whole link before the story has come."""
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", STORY)
        ana.do("sync")
        (ana.folder / "story.txt").rename(ana.folder / "final.txt")
        ana.do("sync")
        put(ana, "interview.wav", os.urandom(48 << 20))
        ana.do("sync")
        ben = join(world, ana, "ben")
        if CONTROL:
            ben.do("sync")
        world.bytes_per_s["ben"] = 130_000
        ben.start()
        time.sleep(8)
        if not (ben.folder / "final.txt").exists():
            return None
        rig.expect(CONTROL or not (ben.folder / "interview.wav").exists(), "setting up: the download has ended")
        (ben.folder / "final.txt").rename(ben.folder / "story.txt")
        time.sleep(6)
        world.bytes_per_s.clear()
        ben.kill()
        settle(ben, ana)
        figure = f"ana has {sorted(tree(ana))}, and ben {sorted(tree(ben))}"
        rig.expect(STORY in tree(ana).values(), figure)
        return figure


@rig.bar
def check() -> str:
    figure = next(filter(None, (once() for _ in range(20))), "")
    rig.expect(figure, "setting up: the story never came first")
    return figure
