"""An upgrade is rolled back from a backup and made again, and a colleague who followed the first stays apart, with `SAFE`.

Ana's computer hosts the only store. She backs it up, and upgrades the space from format 1. Cai's device follows. Ana restores
the backup, and her next `sync` upgrades the space anew.

Right: what Cai is told is saved reaches Ana (the brief), or his `sync` fails. CONTROL=1 restores nothing.
"""

import rig
from folders import put, settle, stop, tree, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(1) as world:
        store, ana, cai = world.stores[0], Device(world, "ana"), Device(world, "cai")
        for device in (ana, cai):
            use_program(device, rig.release(1))
            device.do("init", device.name)
        ana.do("create", ana.folder, "--store", store.url, "--staleness", "0s")
        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        cai.do("join", invite, cai.folder)
        stop(ana)
        settle(ana, cai)
        disk, home = store.disk(), ana.backup("old")
        for device in (ana, cai):
            use_program(device, rig.program("cranny"))
        settle(ana, cai)
        if not CONTROL:
            store.heal(disk)
            ana.restore(home)
        put(ana, "ana.txt", b"Ana's")
        ana.do("sync")
        put(cai, "cai.txt", b"Cai's")
        statuses = [device.attempt("sync", timeout=20)[0] for device in (ana, cai) * 4]
        figure = f"the syncs exit {statuses}; Ana has {sorted(tree(ana))}, and Cai {sorted(tree(cai))}"
        rig.expect(statuses[-1] or tree(ana) == tree(cai), figure)
        return figure
