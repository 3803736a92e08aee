"""Ben revokes a laptop as far as `cut off`, and goes off. Ana takes it to `done`. One of three homes then goes out, and Ben syncs a note.

Right: his `sync` exits 0, as hers does. The note must arrive, and the store's return must end the wait. CONTROL=1 leaves the store up.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[2]
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        settle(ana, ben, laptop)
        # That keeps him from finishing his pass over every home, however quick he is.
        store.fail("reset")
        assert not ben.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off")[0]
        store.heal()
        assert not ana.revoke(laptop, timeout=120)[0]
        if not CONTROL:
            store.fail("reset")
        put(ben, "note", b"call her on Monday")
        status, _, text = ben.attempt("sync", timeout=30)
        assert not ana.attempt("sync")[0] and "note" in ana.names()
        store.heal()
        assert not ben.attempt("sync")[0]
        expect(not status, f"Ben's `sync` exits {status}: {text[:100]}")
        return "his `sync` exits 0"
