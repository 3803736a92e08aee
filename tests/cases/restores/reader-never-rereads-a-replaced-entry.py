"""The stores and a laptop go back to one backup, and the laptop then saves as many entries as it had lost.

Cy has read the first entries, and Ana only those that replaced them. Nothing follows in that log, so neither learns of the other's.

Right: all devices come to show the same files, with no change of keys. CONTROL=1 has the laptop save once more.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben"), join(world, ana, "cy")
        settle(ana, ben, cy)
        disks, computer = [store.disk() for store in world.stores], ben.backup("night")
        put(ben, "lost", b"saved before the restore")
        ben.do("sync")
        cy.do("sync")
        for store, disk in zip(world.stores, disks):
            store.heal(disk)
        ben.restore(computer)
        ben.do("attach", ben.folder)
        for name in ["new", "newer"][: 1 + CONTROL]:
            put(ben, name, b"saved after the restore")
            ben.do("sync")
        ana.do("sync")
        time.sleep(5)
        settle(cy, ana)
        expect(set(tree(ana)) == set(tree(cy)) >= {"new"}, f"ana has {sorted(tree(ana))}, and cy {sorted(tree(cy))}")
    return "both show the same files"
