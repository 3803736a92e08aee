"""The admin and its store go back to a backup, and a colleague's `check` fails from then on, though every file is back.

Ana's computer hosts the only store. After its backup Cai saves a file, and Ana changes a role, which archives that save.
The computer is restored, and Cai's device publishes the file again. His `check` still misses the old archive, and sends him to an admin, whose repair finds nothing.

Right: `check` raises no false alarm, and its hint helps (docs/design/protocol.md). CONTROL=1 changes no role.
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
        put(cai, "before.txt", b"from before the restore")
        settle(cai, ana)
        if not CONTROL:
            ana.do("role", ana.folder, "eve", "read-only")
        settle(ana, cai)
        store.heal(disk)
        ana.restore(home)
        put(ana, "after.txt", b"from after the restore")
        for device in (ana, cai) * 3:
            device.attempt("sync")
        cai.attempt("check", cai.folder, "--repair")
        ana.do("check", ana.folder, "--repair")
        settle(ana, cai)
        rig.expect(tree(ana) == tree(cai), "setting up: the folders differ")
        status, _, text = cai.attempt("check", cai.folder)
        rig.expect(status == 0, f"Cai's check exits {status}: {text.splitlines()[:1]}")
        return "the check passes"
