"""The store that stays goes back to a backup while `store remove` is still moving files, and those that had been moved are lost.

Ana has two stores. The one that stays puts off the move of one photo. When the others are moved it says 503 for a second, and is back
with a backup from before her photos.

Right: the store that leaves has kept its copies, so Ana and the kit get every photo. CONTROL=1 brings the store back with its own disk.
"""

import time

from copies import blobs, keep_signposts, save_photos, try_kit
from folders import found, tree
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        backup = stays.disk()
        photos = save_photos(ana, 8)
        ana.do("evict", ana.folder)
        old = blobs(stays)
        put_off = {min(old)}

        def restore() -> None:
            wait_until(lambda: blobs(stays) & old == put_off, 90, "the move")
            time.sleep(3)
            stays.fail("refuse")
            time.sleep(1)
            stays.heal(None if CONTROL else backup)
            put_off.clear()

        stays.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        thread(restore)
        status, lines, _ = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=150)
        keep_signposts(world, lines)
        ana.attempt("follow", ana.folder)
        counts = [len(tree(ana)), len(try_kit(world, "kit", 90)[1])]
        figure = (
            f"`store remove` exits {status} and leaves {len(blobs(leaves))} copies. Ana and the kit get {counts} of {len(photos)} photos"
        )
        expect(status == 0 and counts == [len(photos)] * 2 and not blobs(leaves), figure)
        return figure
