"""A space grows from one store to three. The admin and the first store go back to a backup from before, and the space splits, with `SAFE`.

Ana's computer hosts the first store. After its backup she adds two more, and Cai's device follows. The computer is restored.
Ana then saves on the first store alone, and Cai on all three, under other keys. Every `sync` exits 0.

Right: what each is told is saved reaches the other (the brief), or a `sync` fails. CONTROL=1 restores the store without Ana's home.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        first, ana = world.stores[0], found(world, "ana", world.stores[:1])
        cai = join(world, ana, "cai")
        settle(ana, cai)
        disk, home = first.disk(), ana.backup("old")
        for store in world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        settle(ana, cai)
        first.heal(disk)
        if not CONTROL:
            ana.restore(home)
        put(ana, "ana.txt", b"Ana's")
        ana.do("sync")
        put(cai, "cai.txt", b"Cai's")
        statuses = [device.attempt("sync")[0] for device in (cai, ana) * 4]
        figure = f"the syncs exit {statuses}; Ana has {sorted(tree(ana))}, and Cai {sorted(tree(cai))}"
        rig.expect(any(statuses[-2:]) or tree(ana) == tree(cai), figure)
        return figure
