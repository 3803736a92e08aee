"""A space moves to another store while a laptop is off. Ana says that the old store was restored. Later its disk is not mounted, and she revokes the laptop.

Right: `cut off` waits, or the laptop's backup opens nothing once the disk is back (RV2). It ends with the disk back. With CONTROL=1 she says nothing.
"""

import shutil

from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        (old, new), thief = world.stores, Device(world, "thief")
        ana = found(world, "ana", [old])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        if not CONTROL:
            ana.do("store", "restored", ana.folder, old.url, timeout=120)
        disk = old.disk()
        old.heal({})
        revoke = ("revoke", "laptop", "--since", "now", "--until", "cut-off")
        status = ana.attempt(*revoke, timeout=30)[0]
        old.heal(disk)
        if status:
            ana.do(*revoke, timeout=120)
        expect(not thief.crack(backup)["pickup_opened"], f"`revoke` exits {status} with the disk away, and in the end the backup opens")
        return f"`revoke` exits {status} with the disk away"
