"""The stores are full of garbage that only a lost laptop holds back, and revoking it needs room.

Once it is cut off, `compact` must free that, and the revocation must end with every file whole. CONTROL=1 leaves room.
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
        ben, _ = (join(world, ana, name) for name in ("ben", "laptop"))
        for _ in range(4):
            put(ana, "draft.bin", os.urandom(300_000))
            ana.do("sync")
        settle(ben, ana)
        time.sleep(2)
        for store in [] if CONTROL else world.stores:
            fill(store)
        ana.attempt("revoke", "laptop", "--since", "now", timeout=10)
        freed = ana.do("compact", ana.folder, timeout=30)[0]["bytes_freed"]
        rig.expect(900_000 <= freed < 1_000_000, f"`compact` frees {freed} bytes")
        ana.do("revoke", "laptop", "--since", "now", timeout=60)
        settle(ana, ben)
        ana.do("check", ana.folder)
        ana.do("status")
        cy = join(world, ana, "cy")
        cy.do("sync")
        rig.expect(tree(cy) == tree(ana), "a new device lacks a file")
        return f"`compact` frees {freed} bytes, and the revocation is done"


rig.bar(check)
