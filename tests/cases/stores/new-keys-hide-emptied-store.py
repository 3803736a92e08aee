"""A change of keys just after a store has lost its disk keeps `cranny run` from ever refilling that store.

A store comes back empty, and the admin changes a role before starting `cranny run`. The new epoch's marker is put on
every store, and a refill looks only for that one. So the older files stay a copy short, and `status` says SAFE with no
warning. Three such disks lose them.

Right: an emptied store is refilled from the others. CONTROL=1 changes the role before the disk is lost.
"""

import os
import time

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "interview.bin", os.urandom(300_000))
        settle(ana, ben)
        emptied = world.stores[0]
        if CONTROL:
            ana.do("role", ana.folder, "ben", "read-only")
        emptied.heal({})
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "read-only")
        ana.start()
        deadline = time.monotonic() + 60
        while not any(state.size > 100_000 for state in emptied.disk().values()):
            if time.monotonic() > deadline:
                said = ana.do("status")[0]
                rig.expect(said["warnings"], f"after 60 s of `run` the store lacks the file, and status says {said['state']}")
                return "it warns"
            time.sleep(0.5)
        return "the store is refilled"
