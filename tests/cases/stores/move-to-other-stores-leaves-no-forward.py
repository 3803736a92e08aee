"""A space moves to a new store while a laptop is off. Its next `sync` locks out its backups, though the old store still runs.

A forward goes only on the stores that both pickups use, and here there is none.

Right: a home can be restored from a backup. CONTROL=1 has the laptop sync while the space has both stores.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana = found(world, "ana", [old])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        backup = laptop.backup("old")
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        if CONTROL:
            settle(ana, laptop)
        ana.do("store", "remove", ana.folder, old.url)
        settle(ana, laptop)
        laptop.restore(backup)
        status, _, text = laptop.attempt("sync", timeout=40)
        rig.expect(status == 0, f"the backup's sync exits {status}: {text.splitlines()[:1]}")
        return "the backup opens"
