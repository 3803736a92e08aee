"""A store's disk fails to mount, and Ana's `sync` refills the empty folder. The disk comes back, which ends her suspicion. Later it fails to mount again.
The folder beneath has a marker now, and only Ana's device knows its tag. So Ben's `revoke` says `done`, while the disk has all that the laptop's keys name.

Right: `done` waits, or live keys read nothing once the disk is back (B6, RV3). CONTROL=1 leaves the first time out.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        store, ana, thief = world.stores[2], found(world, "ana", world.stores), Device(world, "thief")
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        settle(ana, ben)
        beneath = {}
        if not CONTROL:
            disk = store.disk()
            store.heal({})
            ana.do("sync")
            beneath = store.disk()
            store.heal(disk)
            settle(ana, ben)
        put(laptop, "sources.txt", b"the names")
        settle(laptop, ana)
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        disk = store.disk()
        store.heal(beneath)
        status, lines, _ = ben.attempt("revoke", "laptop", "--since", "now", timeout=90)
        store.heal(disk)
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`revoke` exits {status} and says {states(lines)}; with the disk back, live keys read {documents} documents"
        expect("done" not in states(lines) or not documents, figure)
        return figure
