"""The disk of one of two stores is not mounted, so its server shows an empty folder. Ana's `sync` suspects that place, and refills it, the laptop's share included.
The laptop's card takes that share for proof of the place, and says `cut off`. The share on the disk is never deleted, and either store's opens a pickup.

Right: the card stays pending, or the laptop's disk opens nothing (CD2, RV2). CONTROL=1 leaves the store mounted.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        store, ana = world.stores[1], found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        put(ana, "sources.txt", b"the names")
        card = next(line["card"] for line in laptop.do("card", "new") if "card" in line)
        settle(ana, laptop)
        disk = store.disk()
        if not CONTROL:
            store.heal({})
        ana.do("sync")
        status, lines, _ = Device(world, "hotel").attempt("card", "use", card, timeout=40)
        if not CONTROL:
            store.heal(disk)
        documents = Device(world, "thief").crack(laptop.home)["documents"]
        figure = f"the card exits {status} and says {states(lines)}; the laptop's disk then reads {documents} documents"
        expect("cut-off" not in states(lines) or not documents, figure)
        return figure
