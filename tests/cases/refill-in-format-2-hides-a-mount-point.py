"""In a space of format 2, a store's disk fails to mount. Ana's `sync` refills the empty folder.
Ben then revokes a laptop. He takes the mount point for the store, and says `done`, while the disk has all that the laptop's keys name.

Right: `done` waits, or live keys read nothing once the disk is back (B6, RV3). CONTROL=1 leaves her `sync` out.
"""

from folders import join, settle
from releases import format_on, install, last_release, old_space
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        store, thief = world.stores[2], Device(world, "thief")
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        install(ana, laptop)
        ben = join(world, ana, "ben", ["--admin"])
        settle(ben, laptop, ana)
        expect(format_on(ben) == 2, "setting up: the format")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        disk = store.disk()
        store.heal({})
        if not CONTROL:
            ana.do("sync")
        status, lines, _ = ben.revoke(laptop, timeout=45)
        store.heal(disk)
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`revoke` exits {status} and says {states(lines)}; with the disk back, live keys read {documents} documents"
        expect("done" not in states(lines) or not documents, figure)
        return figure
