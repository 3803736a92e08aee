"""After a store's disk is replaced, a running lender's `status` says that all is whole while the vault has no copy there.

A store comes back empty. The lender warns for a few seconds, refills the common objects, and falls quiet. The vault
waits for its next inspection, up to five minutes, and `status` says nothing of that or of the refill. An operator who
goes on to the next disks when `status` is clear loses every vaulted file.

Right: once `status` on the lender has had no warning for 20 s, the store has its copies again.
CONTROL=1: the space has no lender.
"""

import time

import rig
from copies import blobs, save_photos
from folders import put
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World

PHOTOS, QUIET_S, LIMIT_S = 6, 20, 70


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        save_photos(ana, PHOTOS)
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 1_200_000, 300_000)
            lend(world, ana, after="1h")
        ana.do("evict", ana.folder)
        time.sleep(12)
        store = world.stores[0]
        store.fail("reset")
        put(ana, "note", b"saved during the outage\n")
        time.sleep(4)
        store.heal({})
        back = warned = world.now()
        while len(blobs(store)) < PHOTOS and world.now() < back + LIMIT_S:
            line = ana.do("status")[0]
            if line["warnings"] or line["state"] != "in-sync":
                warned = world.now()
            figure = f"`status` has been clear for {QUIET_S} s, and the store has {len(blobs(store))} of {PHOTOS} files"
            rig.expect(world.now() < warned + QUIET_S or len(blobs(store)) >= PHOTOS, figure)
            time.sleep(1)
    return "the store is refilled, or `status` says that it is not"
