"""After `done`, an operator copies the blobs of an old backup into one store, and nothing else. Ana syncs, and asks again.

Right: `revoke` does not say `done` while a store serves blobs that the laptop could name. `store restored` must delete them.
CONTROL=1 runs that command first.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        laptop = join(world, ana, "laptop")
        save_photos(ana, 12)
        settle(ana, laptop)
        backup = store.disk()
        old = sorted(blobs(store), key=lambda name: backup[name].put_at or 0)[4:7]
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        settle(ana)
        store.heal(store.disk() | {name: backup[name] for name in old})
        if CONTROL:
            ana.do("store", "restored", ana.folder, store.url)
        ana.do("sync")
        status, served = ana.revoke(laptop, timeout=40)[0], blobs(store).intersection(old)
        ana.do("store", "restored", ana.folder, store.url)
        assert not blobs(store).intersection(old)
        figure = f"`revoke` exits {status} while the store serves {len(served)} old blobs"
        expect(status or not served, figure)
        return figure
