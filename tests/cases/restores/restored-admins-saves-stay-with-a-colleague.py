"""The admin and its store go back to a backup, and a file that she had saved since stays in a colleague's folder alone, with `SAFE`.

Ana's computer hosts the only store. After its backup she saves a file and changes a role, which archives that save. Cai has the file.
The computer is restored. The two exchange new files again, but that one never returns to Ana, even after `check --repair` on both.

Right: both folders end alike (docs/reference/promises.md), or a `sync` fails. CONTROL=1 changes no role.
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
        put(ana, "before.txt", b"from before the restore")
        settle(ana, cai)
        if not CONTROL:
            ana.do("role", ana.folder, "eve", "read-only")
        settle(ana, cai)
        store.heal(disk)
        ana.restore(home)
        put(ana, "after.txt", b"from after the restore")
        for device in (ana, cai) * 3:
            device.attempt("sync")
        for device in (cai, ana):
            device.attempt("check", device.folder, "--repair")
        statuses = [device.attempt("sync")[0] for device in (cai, ana) * 2]
        figure = f"the syncs exit {statuses}; Ana has {sorted(tree(ana))}, and Cai {sorted(tree(cai))}"
        rig.expect(any(statuses[-2:]) or tree(ana) == tree(cai), figure)
        return figure
