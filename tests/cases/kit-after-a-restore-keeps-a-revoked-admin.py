"""An admin's revocation is lost with a restore of the store and the loss of its revoker, though a colleague's device knew of it.

After the backup Ana revokes Eve, who is an admin too, and Cai's device follows. The store is restored. The kit lets in a new admin, which
revokes Ana's. It never hears of Eve's revocation, and her device reads what it saves.

Right: a revocation that a remaining device knows of stands (docs/security.md). CONTROL=1 has the new admin revoke Eve again.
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
        ana.do("role", ana.folder, "eve", "admin")
        settle(ana, cai, eve)
        disk = store.disk()
        ana.do("revoke", "eve", "--since", "now")
        settle(ana, cai)
        store.heal(disk)
        rig.expect(try_kit(world, "spare", 60)[0] == 0, "setting up: the kit fails")
        spare = world.devices["spare"]
        spare.do("revoke", "ana", "--since", "now")
        for device in (cai, spare):
            device.attempt("sync", timeout=15)
        if CONTROL:
            spare.do("revoke", "eve", "--since", "now")
        put(spare, "plan.txt", b"from after the recovery")
        spare.do("sync")
        figure = f"Eve's sync exits {eve.attempt('sync', timeout=15)[0]}, and she has {sorted(tree(eve))}"
        rig.expect("plan.txt" not in tree(eve), figure)
        return figure
