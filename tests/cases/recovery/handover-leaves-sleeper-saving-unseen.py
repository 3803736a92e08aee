"""After the founder hands over, repairs leave a sleeping device on old keys, where it saves unseen and says `SAFE`.

While one device is off, the founder changes a role, and a new admin makes the founder a writer. Each store in turn goes
back to an older backup, and `check --repair` exits 0 on both devices before the next. Nobody puts back the founder's
grants, since it is no admin now. The sleeper finds no newer keys, and its work reaches nobody. The kit too restores the
old state, without the new admin's files, and exits 0.

Right: `check` covers the keys that sleeping devices need (CHANGELOG.md), and a saved write reaches every device.
CONTROL=1 leaves the founder an admin.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "old.txt", b"old")
        zoe = join(world, ana, "zoe")
        join(world, ana, "cy")
        settle(ana, zoe)
        backups = [store.disk() for store in world.stores]
        ana.do("role", ana.folder, "cy", "read-only")
        ben = join(world, ana, "ben", invite=["--admin"])
        ben.do("role", ben.folder, *(("cy", "writer") if CONTROL else ("ana", "writer")))
        put(ben, "from-ben.txt", b"ben")
        ben.do("sync")
        for store, backup in zip(world.stores, backups):
            store.heal(backup)
            for device in (ben, ana):
                device.do("check", "--repair", device.folder)
        put(zoe, "from-zoe.txt", b"zoe")
        said = [device.attempt("sync", timeout=20) for device in (zoe, ben) * 2]
        is_clear = all(status == 0 and lines[0]["state"] == "in-sync" and not lines[0]["warnings"] for status, lines, _ in said[::2])
        figure = f"zoe says in-sync with no warning: {is_clear}; zoe has {sorted(tree(zoe))}; ben has {sorted(tree(ben))}"
        expect(tree(zoe) == tree(ben) or not is_clear, figure)
        return figure
