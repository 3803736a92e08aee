"""Release 0.2.0 removes a store, whose disk is then not mounted. The laptop deletes its share from the empty folder. Both are updated, and Ana revokes the laptop.

Right: `done` waits and names its way on, or the backup opens nothing once the disk is back (B6). With CONTROL=1 the disk stays mounted.
"""

import shutil

from releases import install, last_release, old_space
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old, thief = world.stores[1], Device(world, "thief")
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        for device in (laptop, laptop):
            device.do("sync")
        install(ana, laptop)
        ana.attempt("sync", timeout=120)
        revoke = ("revoke", "laptop", "--since", "now")
        status, _, said = ana.attempt(*revoke, timeout=60)
        old.heal(None if CONTROL else disk)
        if status:
            expect("cranny store restored" in " ".join(said.split()), said)
            ana.do("store", "restored", ana.folder, old.url, timeout=120)
            ana.do(*revoke, timeout=120)
        expect(not thief.crack(backup)["pickup_opened"], f"`revoke` exits {status} with the disk away, and in the end the backup opens")
        return f"`revoke` exits {status} with the disk away"
