"""Ben's link fails between a file's content and its manifest, and the stores then get new disks. They take the manifest, but fail each
request for the content. Ben's laptop is restarted meanwhile.

Right: no run calls the file saved until the stores have it. CONTROL=1 replaces no disk and fails no request.
"""

import os

from folders import found, join, tree
from queued import LARGE, copies, queue_manifest, replace_disks
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        queue_manifest(ben, "story", story := os.urandom(100_000))
        content = {it.name for it in world.requests if it.size > LARGE and not CONTROL}
        replace_disks(ana, [] if CONTROL else world.stores)
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: name in content
        ben.reconnect()
        for _ in range(2):
            lines = ben.attempt("sync", timeout=15)[1]
            is_saved = any(line.get("queued") == 0 for line in lines)
            expect(copies(world.stores) or not is_saved, "the story counts as saved while no store has it")
        content.clear()
        ben.do("sync")
        ana.do("sync")
        expect(tree(ana) == {"story": story}, "the story does not arrive")
        return "it counts once the stores have it"
