"""After each store in turn goes back to a backup and is repaired, a device saves where nobody reads, and says SAFE.

The backups are from before two changes of role. Only one store is behind at any time, and after each restore
`check --repair` and `check` exit 0. But neither looks at grants, and a running admin puts back only its latest. So no store has
the grant that leads a device that was off to the new keys. It goes on in the old epoch: its `sync` exits 0 and calls its work saved, the
admin never sees that work, and it never sees the admin's. Exits 0 if both folders agree, or a sync says that they
may not. CONTROL=1 restores no store.
"""

import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "old.txt", b"old")
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        join(world, ana, "dee")
        ben.do("sync")
        backups = [store.disk() for store in world.stores]
        ana.do("role", ana.folder, "cy", "admin")
        ana.do("role", ana.folder, "dee", "admin")
        put(ana, "from-ana.txt", b"ana")
        ana.do("sync")
        for store, backup in zip(world.stores, backups):
            if not CONTROL:
                store.heal(backup)
            ana.do("check", "--repair", ana.folder)
            ana.do("check", ana.folder)
        put(ben, "from-ben.txt", b"ben")
        ana.start()
        ben.start()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and not len(tree(ana)) == len(tree(ben)) == 3:
            time.sleep(1)
        said = [device.attempt("sync", timeout=30) for device in (ben, ana)]
        is_clear = all(status == 0 and lines[0]["state"] == "in-sync" and not lines[0]["warnings"] for status, lines, _ in said)
        figure = f"both say in-sync with no warning: {is_clear}; ana has {sorted(tree(ana))}; ben has {sorted(tree(ben))}"
        rig.expect(tree(ana) == tree(ben) or not is_clear, figure)
        return figure


rig.bar(check)
