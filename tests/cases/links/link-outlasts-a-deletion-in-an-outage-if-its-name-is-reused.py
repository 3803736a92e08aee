"""With `run` on and the stores out, Ana deletes a shared file. Ten seconds later she writes another under its name.

Right: the link stops, as for any deletion, and as in a mount. CONTROL=1 has no outage.
"""

import time

import rig
from folders import opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "notes.txt", b"the source is the driver")
        link = ana.do("share", ana.folder / "notes.txt")[0]["link"]
        if not CONTROL:
            ana.disconnect()
        put(ana, "other.txt", b"other work")
        time.sleep(3)
        (ana.folder / "notes.txt").unlink()
        time.sleep(10)
        if CONTROL:
            ana.do("sync")
        put(ana, "notes.txt", b"a shopping list")
        ana.reconnect()
        ana.do("sync")
        time.sleep(10)
        ana.do("sync")
        expect(opened(world, link) is None, "the link still gives the deleted file")
        return "the link has stopped"
