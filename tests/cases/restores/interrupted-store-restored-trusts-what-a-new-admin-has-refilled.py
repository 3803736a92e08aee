"""A store is wiped, and a new admin refills it. Ana says that it was wiped while it is out. Later its disk is not mounted while she revokes a laptop.

Right: `done` waits. With CONTROL=1 she says nothing.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[2]
        laptop = join(world, ana, "laptop")
        save_photos(ana, 2)
        settle(ana, laptop)
        store.fail("reset")
        ben = join(world, ana, "ben", ["--admin"])
        store.heal({})
        ben.attempt("sync", timeout=120)
        held, disk = blobs(store), store.disk()
        assert held
        store.fail("reset")
        if not CONTROL:
            assert ana.attempt("store", "restored", ana.folder, store.url, timeout=20)[0]
        store.heal({})
        status = ana.attempt("revoke", "laptop", "--since", "now", timeout=60)[0]
        store.heal(disk)
        expect(status, f"`done` is said while the disk is away with {len(held)} blobs under the laptop's keys")
        return "`done` waits"
