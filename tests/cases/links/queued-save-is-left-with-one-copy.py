"""Ben's link fails between a file's content and its manifest. While his laptop is off, two of three stores get new disks, and are refilled.
His next `sync` puts the manifest, and says that all is saved. Then the third store's disk is replaced too.

Right: a saved file outlasts the loss of one store. CONTROL=1 replaces only that last disk.
"""

import os

from folders import found, join, tree
from queued import copies, queue_manifest, replace_disks
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        queue_manifest(ben, "story", story := os.urandom(100_000))
        replace_disks(ana, [] if CONTROL else world.stores[:2])
        ben.reconnect()
        said = ben.do("sync")[-1]
        figure = f"`sync` says {said['state']} with warnings {said['warnings']}, and {copies(world.stores)} stores have the story"
        world.stores[2].heal({})
        ana.attempt("sync", timeout=30)
        expect(tree(ana) == {"story": story}, figure)
        return figure
