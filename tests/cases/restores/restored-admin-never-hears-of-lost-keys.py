"""An admin that went back to a backup with its store must come to hear a colleague that is on keys which both forgot.

After the backup the keys change, and the colleague follows. The restored admin runs before the colleague wakes, with or
without having changed the keys again. Each then saves a file.

Right: a saved write reaches every device (the brief). CONTROL=1 makes no change of keys between the backup and the restore.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


def play(lost_change: str, changes_after: int) -> None:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        put(ana, "old.txt", b"old")
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        settle(ana, ben)
        disk, computer = store.disk(), ana.backup("night")
        if not CONTROL:
            ana.do(*(["revoke", "cy"] if lost_change == "revoke" else ["role", ana.folder, "cy", "read-only"]))
        ben.do("sync")
        store.heal(disk)
        ana.restore(computer)
        ana.do("attach", ana.folder)
        for role in ["read-only", "writer"][:changes_after]:
            ana.do("role", ana.folder, "cy", role)
        put(ana, "ana.txt", b"ana")
        ana.do("sync")
        ana.start()
        time.sleep(5)
        put(ben, "ben.txt", b"ben")
        ben.start()
        files, deadline = {"old.txt": b"old", "ana.txt": b"ana", "ben.txt": b"ben"}, time.monotonic() + 120
        while time.monotonic() < deadline and not tree(ana) == tree(ben) == files:
            time.sleep(0.5)
        figure = f"after a lost `{lost_change}` and {changes_after} more changes, ana has {sorted(tree(ana))} and ben {sorted(tree(ben))}"
        expect(tree(ana) == tree(ben) == files, figure)


@bar
def check() -> str:
    for lost_change, changes_after in [("role", 0), ("role", 1), ("role", 2), ("revoke", 0), ("revoke", 1)]:
        play(lost_change, changes_after)
    return "both have each other's file"
