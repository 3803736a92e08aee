"""A store that lost its disk is never refilled if the keys change before a running admin has looked at it.

One store of three comes back empty while the admin's `run` is off. The admin changes a role, and starts `run`. The new
epoch's marker is on the empty store too, so that passes for whole, and `status` says `SAFE` with no warning. Each such
change of disk costs every older file one copy for good, and the third loses them.

Right: "A missing marker means that the store lost its disk, and it is refilled from the others" (docs/design/protocol.md,
Repair), or `status` warns. CONTROL=1 changes no role.
"""

from copies import await_refill, save_photos
from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        join(world, ana, "ben")
        files = save_photos(ana, 4)
        store.heal({})
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "read-only")
        ana.start()
        held = await_refill(store, len(files), 50)
        status = ana.do("status")[0]
        figure = f"the store holds {held} of {len(files)} files; status is {status['state']}, and warns of {status['warnings']}"
        expect(held == len(files) or status["warnings"], figure)
        return figure
