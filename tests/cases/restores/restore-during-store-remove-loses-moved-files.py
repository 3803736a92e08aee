"""The store that stays goes back to a backup during `store remove`, and the files that had been moved by then are lost.

Ana has two stores. The one that leaves puts off the deletion of one photo. Meanwhile the other says 503 for a second, and is back with
a backup from before her photos.

Right: a restore of one store of two leaves each saved file in some store. CONTROL=1 brings the store back with its own disk.
"""

import time

from copies import blobs, save_photos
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
        old = blobs(leaves)
        put_off = {min(old)}

        def restore() -> None:
            wait_until(lambda: len(blobs(leaves) & old) < len(old), 60, "the move")
            time.sleep(3)
            stays.fail("refuse")
            time.sleep(1)
            stays.heal(None if CONTROL else backup)
            put_off.clear()

        leaves.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        thread(restore)
        status = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=90)[0]
        copies = len(blobs(leaves)) + len(blobs(stays))
        figure = f"`store remove` exits {status}, and both stores together hold {copies} copies of {len(photos)} photos"
        expect(copies >= len(photos), figure)
        ana.attempt("follow", ana.folder)
        expect(status == 0 and tree(ana) == photos, f"{figure}, of which {len(tree(ana))} can be fetched")
        return figure
