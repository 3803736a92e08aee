"""A lender has vaulted a photo, and given its word in a revocation. As an admin that is no lender deletes the photo's first copy,
all stores go back to a backup from before the vaulting, and the lender's link fails. That copy is then the only one.

Right: the photo, which the backup has, can be fetched. CONTROL=1 restores nothing.
"""

import math
import os

import rig
from copies import LARGE, blobs, save_photos
from folders import put
from vaults import await_vaulted, fetches, join, lend
from world import World

SIZE = 6_000_000


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        join(world, ana, "laptop", "--names-only").kill()
        put(ana, "archive", os.urandom(SIZE))
        ana.do("sync")
        lend(world, ana, "10s")
        await_vaulted(world, ana, SIZE)
        # So small a share of the vault keeps its first copy until the next move.
        vaulted = ana.do("status")[0]["vaulted_bytes"]
        before, files = blobs(world.stores[0]), save_photos(ana, 1)
        rig.wait_until(lambda: blobs(world.stores[0]) - before, 10, "setting up: the photo lacks a copy")
        old, due = blobs(world.stores[0]) - before, [[store.disk() for store in world.stores]]
        await_vaulted(world, ana, vaulted + LARGE)
        ana.do("evict", ana.folder)

        def go_back(who: str, method: str, name: str, body: bytes) -> int:
            if due and (who, method) == ("ben", "DELETE") and name in old:
                world.cut["ana"] = "reset"
                for store, backup in zip(world.stores, due.pop(), strict=True):
                    if not rig.CONTROL:
                        store.states = {name: [state._replace(since=-math.inf)] for name, state in backup.items()}
            return 0

        for store in world.stores:
            store.retry_after = go_back
        ben.attempt("revoke", "laptop", "--since", "now", timeout=40)
        rig.wait_until(lambda: not due, 60, "setting up: the admin never comes to the photo")
        ana.reconnect()
        for store in world.stores:
            ben.attempt("store", "restored", ben.folder, store.url, timeout=40)
        for name, data in files.items():
            rig.expect(fetches(ana, name, data) or fetches(ana, name, data), f"{name} is lost")
    return "the photo can be fetched"
