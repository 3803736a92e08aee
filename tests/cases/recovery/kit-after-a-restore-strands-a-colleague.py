"""The admin's computer is lost, the store goes back to a backup, and after the kit is used a colleague can never save again.

After the backup Ana revokes Eve, and Cai's device follows. The store is restored. The kit lets in a new admin, which revokes Ana's.
Cai is told that saving is paused until an admin syncs. The new admin syncs, says `SAFE`, and never hears of his keys.

Right: the kit ends a fork (docs/design/security.md), and Cai's file arrives. CONTROL=1 revokes nobody after the backup.
"""

import rig
from copies import try_kit
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        cai, eve = join(world, ana, "cai"), join(world, ana, "eve")
        settle(ana, cai, eve)
        disk = store.disk()
        if not CONTROL:
            ana.do("revoke", "eve", "--since", "now")
        settle(ana, cai)
        store.heal(disk)
        rig.expect(try_kit(world, "spare", 60)[0] == 0, "setting up: the kit fails")
        spare = world.devices["spare"]
        spare.do("revoke", "ana", "--since", "now")
        for device in (cai, spare) * 2:
            device.attempt("sync", timeout=15)
        put(cai, "cai.txt", b"Cai's")
        statuses = [device.attempt("sync", timeout=15)[0] for device in (cai, spare) * 2]
        figure = f"the syncs exit {statuses}, and the new admin has {sorted(tree(spare))}"
        rig.expect("cai.txt" in tree(spare), figure)
        return figure
