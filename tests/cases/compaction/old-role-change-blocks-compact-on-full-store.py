"""A change of role, made long ago by an admin that only syncs, left an epoch open. The store then fills up.

Closing that epoch needs room, so `compact` must make room first. CONTROL=1 changes no role.
"""

import os
import time

import rig
from faults import fill
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben", ["--read-only"])
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "writer")
        for _ in range(3):
            put(ana, "draft.bin", os.urandom(300_000))
            ana.do("sync")
        settle(ben, ana)
        time.sleep(2)
        fill(world.stores[0])
        freed = ana.do("compact", ana.folder, timeout=30)[0]["bytes_freed"]
        rig.expect(600_000 <= freed < 700_000, f"`compact` frees {freed} bytes")
        put(ana, "later.txt", b"fits again")
        settle(ana, ben)
        rig.expect(tree(ana) == tree(ben), "the folders differ")
        return f"`compact` frees {freed} bytes"


rig.bar(check)
