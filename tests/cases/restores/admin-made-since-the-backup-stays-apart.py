"""The admin and its store go back to a backup, and a colleague who was made an admin since stays apart, with `SAFE`.

Ana's computer hosts the only store. After its backup she makes Cai an admin, and his device follows. The computer is restored.
From then on neither gets what the other saves, while every `sync` and `check --repair` exits 0 on both.

Right: what each is told is saved reaches the other (the brief), or a `sync` fails. CONTROL=1 changes a third device's role instead.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        cai, eve = join(world, ana, "cai"), join(world, ana, "eve")
        settle(ana, cai, eve)
        disk, home = store.disk(), ana.backup("old")
        ana.do("role", ana.folder, *(("eve", "read-only") if CONTROL else ("cai", "admin")))
        cai.do("sync")
        store.heal(disk)
        ana.restore(home)
        put(ana, "ana.txt", b"Ana's")
        ana.do("sync")
        put(cai, "cai.txt", b"Cai's")
        statuses = [device.attempt("sync")[0] for device in (cai, ana) * 4]
        figure = f"the syncs exit {statuses}; Ana has {sorted(tree(ana))}, and Cai {sorted(tree(cai))}"
        rig.expect(any(statuses[-2:]) or tree(ana) == tree(cai), figure)
        return figure
