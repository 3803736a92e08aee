"""An admin's revocation is lost with a restore of the store and the loss of its revoker, though a colleague's device knew of it.

After the backup Ana revokes Eve, who is an admin too, and Cai's device follows. The store is restored. The kit lets in a new admin, which
revokes Ana's. It never hears of Eve's revocation, and her device reads what it saves.

Right: a revocation that a remaining device knows of is not forgotten (docs/design/security.md). The new admin saves nothing, and names Eve,
until she is revoked again. CONTROL=1 says that she belongs.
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
        put(spare, "plan.txt", b"from after the recovery")
        status, _, text = spare.attempt("sync", timeout=15)
        figure = f"Eve's sync exits {eve.attempt('sync', timeout=15)[0]}, and she has {sorted(tree(eve))}"
        rig.expect("plan.txt" not in tree(eve), figure)
        rig.expect(status == 75 and "owner-of-eve/eve" in text, f"the new admin's sync exits {status}: {text!r}")
        spare.do(*(("devices", "--checked") if CONTROL else ("revoke", "eve", "--since", "now")))
        spare.do("sync")
        figure = f"Eve's sync exits {eve.attempt('sync', timeout=15)[0]}, and she has {sorted(tree(eve))}"
        rig.expect(("plan.txt" in tree(eve)) == CONTROL, figure)
        return figure
