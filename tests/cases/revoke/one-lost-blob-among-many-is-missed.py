"""A store has lost one blob of the hundreds that were saved since the admin last looked, and none of its log entries.

Right: the admin's next `sync` puts it back. CONTROL=1 saves only ten files.
"""

import os

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        for number in range(10 if CONTROL else 300):
            put(ben, f"note {number}", os.urandom(20_000))
            ben.do("sync")
        disk = store.disk()
        blobs = [name for name, state in disk.items() if state.put_by == "ben" and state.size > 20_000]
        lost = blobs[len(blobs) // 2]
        store.heal({name: state for name, state in disk.items() if name != lost})
        ana.do("sync")
        expect(lost in store.disk(), f"the store still lacks one of {len(blobs)} new blobs")
    return "the blob is back"
