"""A store that is restored from last night's backup never gets back what was saved since.

The admin's `run` is going throughout, and sees the store go out and come back. The backup has the newest epoch's marker,
so the store passes for whole, and `status` says `SAFE` with no warning. The newer files have one copy fewer for good.

Right: missed copies are made, and `status` says so until then (docs/design/protocol.md, Repair). CONTROL=1 brings the store
back empty instead.
"""

import time

from copies import await_refill, save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        files = save_photos(ana, 1, "old")
        backup = store.disk()
        files |= save_photos(ana, 3)
        ana.start()
        time.sleep(3)
        store.fail("refuse")
        time.sleep(12)
        store.heal({} if CONTROL else backup)
        held = await_refill(store, len(files), 50)
        status = ana.do("status")[0]
        figure = f"the store holds {held} of {len(files)} files; status is {status['state']}, and warns of {status['warnings']}"
        expect(held == len(files) or status["warnings"], figure)
        return figure
