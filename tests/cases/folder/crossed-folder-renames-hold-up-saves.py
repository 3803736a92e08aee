"""After two people have renamed one folder differently, a small new file stays unsaved for minutes.

The folder has 1,500 photos. Ana's rename is saved first. Ben's `cranny run` then starts, on a link of 100 ms, and he writes a note.

Right: Ana has the note within 30 s.
CONTROL=1: only Ben renames the folder.
"""

import os
import time

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World

PHOTOS = 1500


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        for number in range(PHOTOS):
            put(ana, f"photos/{number}.jpg", os.urandom(500))
        settle(ana, ben)
        (ben.folder / "photos").rename(ben.folder / "pictures")
        if not CONTROL:
            (ana.folder / "photos").rename(ana.folder / "images")
            ana.do("sync")
        world.latency = lambda: 0.1
        ana.start()
        ben.start()
        rig.wait_until((ana.folder / "pictures").exists, 60, "setting up: Ben's rename")
        time.sleep(5)
        put(ben, "note", b"call the desk\n")
        took = rig.wait_until((ana.folder / "note").exists, 30, "Ben's note in Ana's folder")
    return f"the note arrives in {took:.0f} s"
