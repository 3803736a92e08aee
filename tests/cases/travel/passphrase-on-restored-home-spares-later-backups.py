"""A passphrase that is set on a restored home leaves every later backup of that home able to open the space.

The laptop is backed up, a store is added, and it is backed up again. The first backup is restored, and its first command
is `passphrase`. That follows a forward to the pickup which the second backup names, and takes it for a new one.

Right: once `passphrase` exits 0, no earlier copy of the home fetches anything. CONTROL=1 syncs before the passphrase.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        first = laptop.backup("first")
        ana.do("store", "add", ana.folder, world.stores[1].url, "--staleness", "0s")
        settle(ana, laptop)
        second = laptop.backup("second")
        laptop.restore(first)
        if CONTROL:
            laptop.do("sync")
        laptop.env |= dict.fromkeys(("CRANNY_NEW_PASSPHRASE", "CRANNY_PASSPHRASE"), "five or more random words")
        laptop.do("passphrase")
        laptop.do("sync")
        put(ana, "later.txt", b"saved after the passphrase was set")
        ana.do("sync")
        del laptop.env["CRANNY_PASSPHRASE"]
        laptop.restore(second)
        status = laptop.attempt("sync", timeout=20)[0]
        figure = f"with no passphrase, the second backup's sync exits {status} with {sorted(tree(laptop))}"
        rig.expect("later.txt" not in tree(laptop), figure)
        return figure
