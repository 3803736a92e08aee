"""A store is removed by release 0.2.0, and then its disk is not mounted. A laptop that has a share there leaves with `travel`, once without
a `sync` before it and once with one.

Right: `travel` fails, or a backup opens nothing once the disk is back. With the disk back `travel` succeeds. CONTROL=1 leaves the disk mounted.
"""

import shutil

from folders import settle
from releases import install, last_release, old_space
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old, thief = world.stores[1], Device(world, "thief")
        ana, *laptops = old_space(world, last_release(), "ana", "unsynced", "synced")
        install(*laptops)
        settle(ana, *laptops)
        backups = [shutil.copytree(it.home, world.root / f"{it.name}.backup", ignore=shutil.ignore_patterns("socket")) for it in laptops]
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        settle(laptops[1])
        statuses = [laptop.attempt("travel")[0] for laptop in laptops]
        old.heal(None if CONTROL else disk)
        for laptop, backup, status in zip(laptops, backups, statuses, strict=True):
            if status:
                laptop.do("travel")
            expect(not thief.crack(backup)["pickup_opened"], f"{laptop.name}: `travel` exits {status}, and in the end the backup opens")
        return f"`travel` exits {statuses}, and no backup opens"
