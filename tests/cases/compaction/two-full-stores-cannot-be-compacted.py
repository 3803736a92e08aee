"""Two of three stores are full of garbage, and a colleague's write lies on the third alone. `compact` must make room.

CONTROL=1 leaves the stores room.
"""

import os
import time

import rig
from faults import fill
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        for _ in range(3):
            put(ana, "draft.bin", os.urandom(300_000))
            ana.do("sync")
        settle(ben, ana)
        time.sleep(2)
        for store in [] if CONTROL else world.stores[:2]:
            fill(store)
        put(ben, "later.txt", b"queued")
        ben.attempt("sync", timeout=3)
        freed = ana.do("compact", ana.folder, timeout=30)[0]["bytes_freed"]
        rig.expect(freed >= 600_000, f"`compact` frees {freed} bytes")
        settle(ben, ana)
        rig.expect(tree(ana) == tree(ben) and "later.txt" in tree(ana), "the folders differ")
        return f"`compact` frees {freed} bytes, and the queued write is saved"


rig.bar(check)
