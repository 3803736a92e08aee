"""An admin's restored disk makes a demoted device an admin again, unasked.

The backup was taken while a promotion waited for the stores. That promotion went through, and later the device was
made read-only. The restored database still holds the wish, and carries it out at the next `sync`, though the chain that
it has just read shows both later changes. Exits 0 if the device stays read-only. CONTROL=1 takes the backup before the
promotion is asked for.
"""

import rig
from folders import join
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        join(world, ana, "cy")
        backup = ana.backup("before")
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(method == "PUT")
        ana.attempt("role", ana.folder, "cy", "admin", timeout=3)
        backup = backup if CONTROL else ana.backup("during")
        for store in world.stores:
            store.retry_after = lambda *_: 0
        ana.do("role", ana.folder, "cy", "admin")
        ana.do("role", ana.folder, "cy", "read-only")
        ana.restore(backup)
        ana.do("sync")
        role = next(line["role"] for line in ana.do("devices") if line["device"] == "cy")
        rig.expect(role == "read-only", f"after the restore, cy is {role}")
        return "cy stays read-only"


rig.bar(check)
