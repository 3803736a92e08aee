"""With no `run`, Ana deletes a shared file. Ten seconds later she writes another under its name, and runs `sync`.

Right: the link stops, as for any deletion. CONTROL=1 also runs `sync` in between.
"""

import time

import rig
from folders import found, opened, put, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "notes.txt", b"the source is the driver")
        put(ana, "other.txt", b"other work")
        ana.do("sync")
        link = ana.do("share", ana.folder / "notes.txt")[0]["link"]
        (ana.folder / "notes.txt").unlink()
        time.sleep(10)
        if CONTROL:
            settle(ana)
        put(ana, "notes.txt", b"a shopping list")
        settle(ana)
        expect((got := opened(world, link)) is None, f"the link still gives {got}")
        return "the link has stopped"
