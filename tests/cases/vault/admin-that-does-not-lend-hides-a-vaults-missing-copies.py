"""A store gets a new disk while the lender is off. An admin that does not lend refills it, and cannot put the vault's copies back.

Right: that admin warns until the lender has been back. CONTROL=1 has no lender.
"""

import rig
from copies import blobs, save_photos
from folders import join
from rig import CONTROL, after, expect, wait_until
from vaults import await_vaulted, lend
from world import Device, World

PHOTOS = 6


def warns(admin: Device) -> bool:
    return any("fewer copies" in it for it in admin.do("sync", timeout=120)[0]["warnings"])


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, store = world.found("ana", 0), world.stores[0]
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        save_photos(ana, PHOTOS)
        if not CONTROL:
            ben.start()
            lend(world, ana)
            await_vaulted(world, ana, 1_200_000, 300_000)
        ana.do("sync")
        for device in (ana, ben):
            device.kill()
        ben.do("sync")
        store.heal({})
        for _ in range(3):
            has_warned = warns(ben)
        expect(
            has_warned or len(blobs(store)) >= PHOTOS, f"`sync` warns of nothing, and the store has {len(blobs(store))} of {PHOTOS} files"
        )
        ana.start()
        wait_until(lambda: after(1) and not warns(ben), 120, "the warning outlasts the lender's return")
        wait_until(lambda: len(blobs(store)) >= PHOTOS, 60, "the vault is not refilled")
    return "it warns until the lender is back"
