"""The admin and one of two stores go back to a backup, and the admin stops for good as a copy of itself.

Ana's computer hosts the first store. After its backup she removes that store, and Cai's device follows. The computer is restored.
A read asks either store, and only the second has the new keys. If Ana's device learns of them late, it takes what it wrote there for a copy's.

Right: no copy runs, so Ana's `sync` succeeds and Cai gets her file (docs/design/security.md). CONTROL=1 restores the store without Ana's home.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


def restore_once() -> None:
    with World(2) as world:
        first, ana = world.stores[0], found(world, "ana", world.stores)
        cai = join(world, ana, "cai")
        settle(ana, cai)
        disk, home = first.disk(), ana.backup("old")
        ana.do("store", "remove", ana.folder, first.url)
        settle(ana, cai)
        first.heal(disk)
        if not CONTROL:
            ana.restore(home)
        put(ana, "ana.txt", b"Ana's")
        status, _, text = ana.attempt("sync")
        rig.expect(status == 0, f"Ana's sync exits {status}: {text}")
        cai.do("sync")
        rig.expect("ana.txt" in tree(cai), "Ana's file does not reach Cai")


@rig.bar
def check() -> str:
    # Which store is asked first is a matter of chance.
    for _ in range(4):
        restore_once()
    return "the restored admin goes on"
