"""Release 0.3.0 has finished a revocation, and later the stores fill up. The admin updates, and has no change to save.

Its first `sync` queues the word that it has asked for every name. Each later one waits for that manifest until its time runs out.
Right: `sync` ends well, as it did before the update. CONTROL=1 leaves the stores some room.
"""

from faults import fill
from releases import install, old_space
from rig import CONTROL, bar, expect, need
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, phone = old_space(world, need("cranny-0.3.0"), "ana", "phone")
        expect(ana.revoke(phone, timeout=90)[0] == 0, "setting up: the revocation is not done")
        ana.do("sync")
        for store in world.stores:
            fill(store, 1 << 20 if CONTROL else 0)
        ana.do("sync")

        install(ana)
        for _ in range(2):
            status, _, text = ana.attempt("sync", timeout=30)
            expect(status == 0, f"after the update, `sync` exits {status}: {text[:200]}")
        return "`sync` ends well"
