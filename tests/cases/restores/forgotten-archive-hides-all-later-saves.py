"""The admin and its store go back to a backup, and nothing that a colleague saves from then on reaches anyone, with `SAFE`.

Ana's computer hosts the only store. After its backup Cai saves a file, and Ana changes a role, which archives that save. Cai
follows. The computer is restored, and the two find each other's keys again. Cai gets Ana's files, and his own reach nobody.

Right: what Cai is told is saved after the restore reaches Ana (the brief), or his `sync` fails. CONTROL=1 saves nothing before the change.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        cai, eve = join(world, ana, "cai"), join(world, ana, "eve")
        settle(ana, cai, eve)
        disk, home = store.disk(), ana.backup("old")
        if not CONTROL:
            put(cai, "before.txt", b"from before the restore")
            cai.do("sync")
        ana.do("role", ana.folder, "eve", "read-only")
        settle(ana, cai)
        store.heal(disk)
        ana.restore(home)
        put(ana, "ana.txt", b"Ana's")
        for device in (ana, cai) * 3:
            device.attempt("sync")
        put(cai, "after.txt", b"from after the restore")
        statuses = [device.attempt("sync")[0] for device in (cai, ana) * 3]
        figure = f"the syncs exit {statuses}; Ana has {sorted(tree(ana))}, and Cai {sorted(tree(cai))}"
        rig.expect(statuses[-2] or "after.txt" in tree(ana), figure)
        return figure
