"""A store is wiped. Ben says so while it is out, so Ana says so too, and refills it. Later its disk is not mounted while Ben revokes a laptop.

Right: `done` waits. With CONTROL=1 Ben says nothing.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[2]
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        settle(ana, ben, laptop)
        store.heal({})
        if not CONTROL:
            store.fail("reset")
            assert ben.attempt("store", "restored", ben.folder, store.url, timeout=15)[0]
            store.heal()
        assert not ana.attempt("store", "restored", ana.folder, store.url, timeout=120)[0]
        save_photos(ana, 2)
        held = blobs(store)
        assert held
        store.heal({})
        status = ben.attempt("revoke", "laptop", "--since", "now", timeout=60)[0]
        expect(status, f"`done` is said while the disk is away with {len(held)} blobs under the laptop's keys")
        return "`done` waits"
