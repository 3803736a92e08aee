"""One store of three goes back to a backup, and a write that a sleeper then saves is lost for good.

The space began on that store, and got two more while the laptop slept. The backup is from before them, so the laptop sees
only the first keys. It saves a file there, and `travel` verifies and removes it. The admin's sweep reads nothing beyond
what the closing of those keys holds, and `check --repair` finds no damage.

Right: the saved file reaches the admin, or `travel` keeps it. CONTROL=1 restores no store.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        backup = world.stores[0].disk()
        for store in world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        if not CONTROL:
            world.stores[0].heal(backup)
        put(laptop, "note.txt", b"the only copy")
        laptop.do("sync")
        laptop.attempt("travel")
        settle(ana)
        status = ana.attempt("check", "--repair", ana.folder)[0]
        ana.do("sync")
        rig.expect("note.txt" in tree(ana) | tree(laptop), f"no device has the saved file, and `check --repair` exits {status}")
        return "the file is kept"
