"""A store that is restored from a backup gives a travelling device's old disk its keys back, and nothing sweeps them.

In a space of two stores, either share opens a pickup. A device travels, and one store then goes back to a backup.
An admin's `check --repair`, which sweeps what a restore has brought back, leaves that share, and even puts a parity for
it on the other store. A backup of the device's home then fetches files that were saved after the journey began.
Exits 0 if it fetches nothing. CONTROL=1 restores no store.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        home, disk = ben.backup("early"), world.stores[0].disk()
        ben.do("travel")
        ana.do("sync")
        if not CONTROL:
            world.stores[0].heal(disk)
        ana.do("sync")
        ana.do("check", "--repair", ana.folder)
        put(ana, "later.txt", b"saved after the journey began")
        ana.do("sync")
        ben.restore(home)
        status = ben.attempt("sync", timeout=20)[0]
        figure = f"after the repair, the backup's sync exits {status} with {sorted(tree(ben))}"
        rig.expect("later.txt" not in tree(ben), figure)
        return figure


rig.bar(check)
