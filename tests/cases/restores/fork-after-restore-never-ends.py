"""After the admin and its store go back to one backup, a colleague is left on keys of its own, and is told `SAFE`.

The admin's computer also hosts the only store. After the backup a role changes, and the colleague follows. The computer
is restored, and the admin changes a role again, under the same number. Neither side sees the other's keys. Both say
`SAFE` and pass `check --repair`, but nothing that one saves reaches the other.

Right: a saved write reaches every device (the brief), or the device says that it cannot save. CONTROL=1 makes no change
of keys between the backup and the restore.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        put(ana, "old.txt", b"old")
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        settle(ana, ben)
        disk, computer = store.disk(), ana.backup("night")
        if not CONTROL:
            ana.do("role", ana.folder, "cy", "read-only")
        ben.do("sync")
        store.heal(disk)
        ana.restore(computer)
        ana.do("attach", ana.folder)
        ana.do("role", ana.folder, "cy", "read-only")
        put(ben, "new.txt", b"saved after the restore")
        for device in (ben, ana):
            device.attempt("sync", timeout=15)
            device.attempt("check", "--repair", device.folder, timeout=20)
            device.start()
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline and "new.txt" not in tree(ana):
            time.sleep(0.5)
        status = ben.attempt("status")[1][0]
        figure = f"ben is {status['state']}, and warns of {status['warnings']}; ana has {sorted(tree(ana))}"
        expect("new.txt" in tree(ana) or status["state"] != "in-sync", figure)
        return figure
