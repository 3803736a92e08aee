"""An admin that is upgraded after a colleague's `travel` never sweeps that device's keys from a restored store.

The space has two stores. The admin still runs the second release when a colleague, on this one, travels. That release
takes the word that the pickup is given up for one more pickup, and the upgrade does not read it again. Later one store
goes back to a backup. The upgraded admin's `sync` and `check --repair` leave the share that came back, and even mend
the other. A backup of the traveller's home then fetches a file that was saved after the repair.

Right: "keys that `travel` or `passphrase` has destroyed are swept from a restored store", so it fetches nothing.
CONTROL=1 upgrades the admin before the journey.
"""

import rig
from folders import join, put, tree, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = Device(world, "ana")
        use_program(ana, rig.release(2))
        ana.do("init", "ana")
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "0s")
        ben = join(world, ana, "ben")
        if CONTROL:
            use_program(ana, rig.program("cranny"))
        ben.do("sync")
        home, disk = ben.backup("early"), world.stores[0].disk()
        ben.do("travel")
        ana.do("sync")
        use_program(ana, rig.program("cranny"))
        ana.do("sync")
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
