"""A space that began on one store cannot cut a device off while that store is out, though it has three homes now.

The space is made on one store, a laptop joins, and two stores are added. Every device syncs. The first store then
goes down, and saves go on. But the laptop's first pickup, which is kept for the sake of backups, lies on that store
alone, and the cut-off waits for every pickup.

Right: `cut off` comes within 30 s of reaching most home stores. CONTROL=1 has an added store go down instead.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        for store in world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        settle(ana, laptop)
        assert [line["role"] for line in ana.do("store", "list")] == ["home"] * 3
        world.stores[2 if CONTROL else 0].fail("reset")
        put(laptop, "note.txt", b"two homes are enough to save")
        assert laptop.attempt("sync")[0] == 0
        _, lines, text = ana.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=35)
        rig.expect("cut-off" in states(lines), f"after 35 s it is still pending: {' '.join(text.split())[-250:]}")
        return "it is cut off"
