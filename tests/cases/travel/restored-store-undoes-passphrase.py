"""A store that is restored from a backup lets a copy of the home from before its passphrase open the space again.

In a space of two stores, either share opens a pickup. A device sets a passphrase, which destroys the pickup that older
copies name. One store then goes back to a backup, and an admin syncs. Exits 0 if the old copy fetches nothing, and the
device itself goes on syncing. CONTROL=1 restores no store.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ana.do("sync")
        ben.do("sync")
        home, disk = ben.backup("early"), world.stores[0].disk()
        ben.env |= dict.fromkeys(("CRANNY_NEW_PASSPHRASE", "CRANNY_PASSPHRASE"), "five or more random words")
        ben.do("passphrase")
        ana.do("sync")
        if not CONTROL:
            world.stores[0].heal(disk)
        ana.do("sync")
        ana.do("check", "--repair", ana.folder)
        put(ana, "later.txt", b"saved after the passphrase was set")
        ana.do("sync")
        ben.do("sync")
        rig.expect("later.txt" in tree(ben), "the device itself gets no news")
        ben.restore(home)
        del ben.env["CRANNY_PASSPHRASE"]
        status = ben.attempt("sync", timeout=20)[0]
        figure = f"the old copy's sync exits {status} with {sorted(tree(ben))}"
        rig.expect("later.txt" not in tree(ben), figure)
        return figure


rig.bar(check)
