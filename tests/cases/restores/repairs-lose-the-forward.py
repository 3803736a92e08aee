"""Two disks are replaced one at a time, with a clean repair after each, and a device's backup no longer opens.

The backup is from before a change of homes, so it needs the forward on the two homes that stayed. No repair copies that.

Right: a home can be restored from a backup. CONTROL=1 replaces one disk only.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        ana = found(world, "ana", world.stores[:3])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        backup = laptop.backup("old")
        ana.do("store", "add", ana.folder, world.stores[3].url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, world.stores[0].url)
        settle(ana, laptop)
        for store in world.stores[1 : 2 if CONTROL else 3]:
            store.heal({})
            ana.do("check", "--repair", ana.folder)
            settle(ana, laptop)
        laptop.restore(backup)
        status, _, text = laptop.attempt("sync", timeout=40)
        rig.expect(status == 0, f"the backup's sync exits {status}: {text.splitlines()[:1]}")
        return "the backup opens"
