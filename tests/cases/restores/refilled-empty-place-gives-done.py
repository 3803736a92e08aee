"""A store's disk is not mounted, so its server shows an empty folder. One admin's `sync` refills that, and another admin revokes a laptop.

Right: `done` waits, since the disk still has all that the laptop's keys name. It comes by itself once the disk is back and swept.
With CONTROL=1 the disk is gone for good, an admin says so, and `done` comes.
"""

from folders import found, join, put
from rig import CONTROL, bar, expect
from spaces import states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        store, ana = world.stores[2], found(world, "ana", world.stores)
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        before = set(store.disk())
        put(laptop, "sources.txt", b"the names")
        for device in laptop, ben, ana:
            device.do("sync")
        disk = store.disk()
        store.heal({})
        ana.do("sync")
        _, lines, text = ben.attempt("revoke", "laptop", "--since", "now", timeout=30)
        expect("done" not in states(lines), "`revoke` says `done` while the disk is away")
        expect("store restored" in text, f"it names no way on: {text[-300:]}")
        if CONTROL:
            ben.do("store", "restored", ben.folder, store.url)
        else:
            store.heal(disk)
            ana.do("sync")
        ben.do("revoke", "laptop", "--since", "now")
        expect(not set(disk) - before <= set(store.disk()), "nothing was swept off the disk")
        return "`done` waited"
