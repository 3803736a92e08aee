"""Ana becomes an admin while Ben sleeps, and revokes the only admin that he knows. He may just have asked her for new keys, so `done` waits a minute.

The move and its look are over long before. Meanwhile puts that the network has held up land under the old keys.

Right: `done` comes only after those are gone. CONTROL=1 lets nothing land.
"""

import time

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(3) as world:
        laptop, store = found(world, "laptop", world.stores), world.stores[0]
        ana, ben = join(world, laptop, "ana"), join(world, laptop, "ben")
        save_photos(laptop, 4)
        settle(laptop, ben, ana)
        laptop.do("role", laptop.folder, "ana", "admin")
        settle(laptop, ana)
        backup, old = store.disk(), blobs(store)
        revoking = thread(ana.revoke, laptop, 150)
        wait_until(lambda: not blobs(store) & old, 60, "setting up: nothing is moved")
        time.sleep(15)
        expect(("laptop", "done") not in world.claims, "setting up: `done` does not wait")
        if not CONTROL:
            store.heal(store.disk() | {name: backup[name] for name in old})
        revoking.join()
        expect(("laptop", "done") in world.claims, f"`done` does not come: {world.events[-1]}")
        figure = f"at `done` the store serves {len(blobs(store) & old)} old blobs"
        expect(not blobs(store) & old, figure)
        return figure
