"""Ana revokes Eve, an admin, and Cai's device follows. The store goes back to before that, and Ana's device is lost. Someone who never heard of the
revocation recovers with the kit, and ends the pause with `devices --checked`. Cai's device then tells the new admin of the revocation.

Right: the new admin names Eve, and saves nothing that she can read. CONTROL=1 ends the pause with `recover --yes`.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        cai, eve = join(world, ana, "cai"), join(world, ana, "eve", ["--admin"])
        settle(ana, cai, eve)
        disk = store.disk()
        ana.do("revoke", "eve", "--since", "now")
        settle(ana, cai)
        store.heal(disk)

        spare = world.device("spare")
        (spare.root / "kit").write_text(world.kit)
        recover = ("recover", "--kit-file", spare.root / "kit", spare.folder)
        spare.do(*recover)
        spare.do(*((*recover, "--yes") if CONTROL else ("devices", "--checked")))
        spare.do("revoke", "ana", "--since", "now")
        for device in (cai, spare) * 2:
            device.attempt("sync", timeout=30)
        put(spare, "plan.txt", b"from after the recovery")
        status, _, text = spare.attempt("sync", timeout=15)
        eve.attempt("sync", timeout=15)
        figure = f"the new admin's `sync` exits {status}, and Eve has {sorted(tree(eve))}"
        expect("plan.txt" not in tree(eve), figure)
        expect(status == 75 and "owner-of-eve/eve" in text, f"{figure}: {text!r}")
        return figure
