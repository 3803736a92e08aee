"""`check` exits 0 although a saved change is in no store, and `recover` then reports success without it.

An admin that uses `sync` changes a role, which leaves the earlier epoch open: its logs are still the only record of
all that was saved in it. One entry of such a log then goes bad on the space's only store. `check` reads the newest
epoch's logs alone, and finds nothing wrong. The kit restores the space without that file, and without every later one
by the same device. Exits 0 if `check` fails, or the kit restores everything. CONTROL=1 changes no role.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        store = world.stores[0]
        ana = found(world, "ana", world.stores)
        join(world, ana, "ben")
        put(ana, "first.txt", b"first")
        ana.do("sync")
        began = world.now()
        put(ana, "second.txt", b"second")
        ana.do("sync")
        entry = [it.name for it in world.requests if it.method == "PUT" and it.at > began and 200 < it.size < 2000][-1]
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "admin")
        put(ana, "third.txt", b"third")
        ana.do("sync")
        disk = store.disk()
        if entry in disk:
            disk[entry] = disk[entry].spoiled()
        store.heal(disk)
        checked, lines, _ = ana.attempt("check", ana.folder)
        if checked != 0:
            return f"check exits {checked}"
        new = world.device("new")
        (new.root / "kit").write_text(world.kit)
        recovered = new.attempt("recover", "--kit-file", new.root / "kit", new.folder)[0]
        figure = f"check exits 0 with {lines}; recover exits {recovered} with {sorted(tree(new))}"
        rig.expect(tree(new) == tree(ana), figure)
        return figure


rig.bar(check)
