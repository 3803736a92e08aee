"""Ben's link fails between a story's content and its manifest. He writes the story anew, and meanwhile the three stores get new disks.

The queued manifest is put all the same, since it may have landed already. Its content is then in no store and in no folder.

Right: every version that `history` lists can be restored. CONTROL=1 replaces no disk.
"""

import os

from folders import found, join, put, tree
from queued import copies, queue_manifest, replace_disks
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        queue_manifest(ben, "story", os.urandom(100_000))
        replace_disks(ana, [] if CONTROL else world.stores)
        put(ben, "story", b"written anew")
        ben.reconnect()
        ben.attempt("sync", timeout=60)
        ana.attempt("sync", timeout=60)
        assert tree(ana) == {"story": b"written anew"}, "setting up: the new story does not arrive"
        versions = len(ana.do("history", ana.folder / "story"))
        expect(versions == 1 or copies(world.stores), "the history lists a version whose content is in no store")
        return f"the history lists {versions} versions"
