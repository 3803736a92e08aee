"""`done` waits for a lost admin's unused invite, long after the move. Meanwhile puts that the network has held up land under the old keys.

Right: once Ana does without the invite, `done` comes only after those are gone. CONTROL=1 lets nothing land.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, NOT_FINISHED, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        laptop = join(world, ana, "laptop", ["--admin"])
        save_photos(ana, 4)
        invite = laptop.do("invite", laptop.folder)[0]["id"]
        settle(ana, laptop)
        backup, old = store.disk(), blobs(store)

        def waits_for_the_invite() -> bool:
            status, _, said = ana.revoke(laptop, timeout=10)
            return status == NOT_FINISHED and invite in said and not blobs(store) & old

        wait_until(waits_for_the_invite, 120, "setting up: `done` does not wait for the invite")
        if not CONTROL:
            store.heal(store.disk() | {name: backup[name] for name in old})
        ana.do("revoke", "laptop", "--since", "now", "--without", invite, timeout=120)
        figure = f"at `done` the store serves {len(blobs(store) & old)} old blobs"
        expect(not blobs(store) & old, figure)
        return figure
