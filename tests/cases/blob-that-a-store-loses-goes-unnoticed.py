"""The only store loses one old blob, and nothing else. Ana still has the file. A look draws about three of the 24 blobs, so each is lost in turn
until one is missed.

Right: after a `sync` the blob is back, or `status` does not call all well. `check --repair` must mend it. CONTROL=1 loses nothing.
"""

import os

from copies import blobs
from folders import found, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        for number in range(24):
            put(ana, f"photo-{number}.jpg", os.urandom(1_000_000))
            ana.do("sync")
        settle(ana)
        for lost in sorted(blobs(store)):
            store.heal({name: it for name, it in store.disk().items() if CONTROL or name != lost})
            ana.attempt("sync")
            status = ana.attempt("status")[1][0]
            is_noticed = lost in blobs(store) or status["state"] != "in-sync" or status["warnings"]
            if not is_noticed:
                ana.attempt("check", ana.folder, "--repair")
                assert lost in blobs(store)
            expect(is_noticed, "a blob is gone, and `status` says in-sync with no warning")
        return "each loss is noticed"
