"""An admin that uses `sync` never refills a store that has lost its disk, and says nothing of it.

One store of three comes back empty. The admin runs `sync` three times, and each says SAFE with no warning. Only
`cranny run` refills a store, or moves the device's keys off it. So the file stays a copy short, and when a second disk
is replaced, however much later, the device has lost its keys.

Right: an admin looks at the markers at each `sync`, and an emptied store is refilled, or `status` says that copies are
missing. CONTROL=1 runs `check --repair` first.
"""

import os

import rig
from folders import found, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "interview.bin", os.urandom(300_000))
        ana.do("sync")
        world.stores[0].heal({})
        if CONTROL:
            ana.do("check", ana.folder, "--repair")
        for _ in range(3):
            ana.do("sync")
        said = ana.do("status")[0]
        if said["warnings"]:
            return "it warns"
        is_refilled = any(state.size > 100_000 for state in world.stores[0].disk().values())
        world.stores[1].heal({})
        status, _, text = ana.attempt("sync", timeout=20)
        figure = f"status says {said['state']}; refilled: {is_refilled}; after a second disk `sync` exits {status}: {text[:120]}"
        rig.expect(is_refilled and status == 0, figure)
        return figure
