"""After a dead home store is replaced and all have synced, the outage of one more store stops every device but the admin's.

The space has four stores. A home dies, is declared destroyed, and another is added. That leaves an older epoch open, which
an admin's `sync` closes only for a removed home that is not destroyed. So the laptop never moves its pickup, and needs both
of the shares that are left. Nothing warns.

Right: two homes of three are enough. CONTROL=1 adds no store.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(5) as world:
        ana = found(world, "ana", world.stores[:4])
        laptop = join(world, ana, "laptop")
        urls = [line["url"] for line in ana.do("store", "list") if line["role"] == "home"]
        dead, second, _ = (store for store in world.stores if store.url in urls)
        dead.fail("reset")
        ana.do("store", "destroyed", ana.folder, dead.url)
        if not CONTROL:
            ana.do("store", "add", ana.folder, world.stores[4].url, "--staleness", "0s")
        for _ in range(3):
            settle(ana, laptop)
        warnings = laptop.do("status")[0]["warnings"]
        second.fail("reset")
        put(laptop, "note.txt", b"two homes are enough to save")
        status = laptop.attempt("sync", timeout=30)[0]
        rig.expect(status == 0, f"the laptop's sync exits {status}; its warnings before the outage: {warnings}")
        return "the laptop goes on"
