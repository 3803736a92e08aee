"""The first `check --repair` on a recovered or second admin puts nothing back, and says to run it on an admin's device.

Every store is up, and one has a new disk. The repair takes the closing of the older epoch over with a change of keys,
but stops waiting as soon as that is decided. So it copies nothing, and exits 75 with advice that does not apply.

Right: `--repair` restores from good copies (docs/design/protocol.md, Repair). CONTROL=1 repairs on the founder.
"""

from copies import blobs, save_photos, try_kit
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    for _ in range(1 if CONTROL else 3):
        with World(3) as world:
            admin, store = found(world, "ana", world.stores), world.stores[0]
            files = save_photos(admin, 2)
            if not CONTROL:
                expect(try_kit(world, "new", 60)[1] == files, "set-up: the recovery failed")
                admin = world.devices["new"]
            admin.do("sync")
            store.heal({})
            status, _, text = admin.attempt("check", "--repair", admin.folder)
            figure = f"check --repair exits {status}, and the store holds {len(blobs(store))} of {len(files)} files: {text!r}"
            expect(status == 0 and len(blobs(store)) == len(files), figure)
    return figure
