"""The only store loses one old blob, and nothing else. Ana still has the file. Each `sync` asks for three or four of the 24 blobs.

Right: whichever is lost, it is back within one pass over them, and `status` gives the age of that pass. CONTROL=1 loses nothing.
"""

import os

from copies import blobs
from folders import found, put, settle
from rig import CONTROL, bar, expect
from world import World

FILES = 24
SYNCS_IN_A_PASS = FILES // 3


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        for number in range(FILES):
            put(ana, f"photo-{number}.jpg", os.urandom(1_000_000))
            ana.do("sync")
        settle(ana)
        for lost in sorted(blobs(store)):
            store.heal({name: it for name, it in store.disk().items() if CONTROL or name != lost})
            for _ in range(SYNCS_IN_A_PASS):
                if lost not in blobs(store):
                    ana.do("sync")
            expect(lost in blobs(store), f"a blob is still gone after {SYNCS_IN_A_PASS} syncs")
        expect(ana.do("status")[0]["scrub_age_s"] is not None, "`status` does not say when the last pass was")
        return "each loss is mended within a pass"
