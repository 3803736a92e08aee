"""Ana removes one of two stores while the other is out, so the change is only remembered. That store comes back without its disk.

Right: the removal waits and names its way on, and ends with nothing lost once the disk is back. With CONTROL=1 it is back at once.
"""

import os

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        (leaving, staying), ana = world.stores, found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "old", os.urandom(100_000))
        settle(ana, ben)
        disk, held = staying.disk(), set(leaving.disk())
        staying.fail("reset")
        assert ana.attempt("store", "remove", ana.folder, leaving.url, timeout=15)[0] == 75
        staying.heal(None if CONTROL else {})
        ana.attempt("sync", timeout=20)
        ben.attempt("sync", timeout=10)
        status, _, said = ana.attempt("store", "remove", ana.folder, leaving.url, timeout=30)
        if not CONTROL:
            expect(status == 75, f"`store remove` exits {status}, and has deleted {len(held - set(leaving.disk()))} objects")
            expect("cranny store restored" in " ".join(said.split()), said)
            staying.heal(disk)
        ana.do("store", "remove", ana.folder, leaving.url, timeout=120)
        put(ben, "note", b"call her on Monday")
        settle(ben, ana)
        ana.do("check", ana.folder)
        expect(set(tree(ana)) == {"old", "note"}, f"Ana has {sorted(tree(ana))}")
        return "the removal waits for the disk"
