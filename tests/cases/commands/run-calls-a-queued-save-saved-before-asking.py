"""Ben's link fails between a file's content and its manifest. While his laptop is off, the three stores get new disks one at a time.
Then `cranny run` starts, and puts the manifest. Ben shuts the laptop as soon as `status` says that all is saved.

Right: Ana can fetch the file. CONTROL=1 replaces no disk.
"""

import os

from folders import found, join, tree
from queued import copies, queue_manifest, replace_disks
from rig import CONTROL, after, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        queue_manifest(ben, "story", story := os.urandom(100_000))
        replace_disks(ana, [] if CONTROL else world.stores)
        ben.reconnect()
        ben.start()
        wait_until(lambda: after(0.3) and (ben.status() or {}).get("state") == "in-sync", 60, "the story is not saved")
        ben.kill()
        figure = f"`status` says in-sync when {copies(world.stores)} stores have the story"
        ana.attempt("sync", timeout=30)
        expect(tree(ana) == {"story": story}, figure)
        return figure
