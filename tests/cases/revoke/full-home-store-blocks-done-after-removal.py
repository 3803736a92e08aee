"""A revocation waits for a home store that is full and never gets room. Removing that store must let it end.

CONTROL=1 leaves the store room.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import ABSENT, World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, _ = (join(world, ana, name) for name in ("ben", "laptop"))
        put(ana, "before.txt", b"before")
        settle(ana, ben)
        full, apply = world.stores[0], world.stores[0].apply
        if not CONTROL:
            full.apply = lambda who, method, name, body: (507, ABSENT) if method == "PUT" else apply(who, method, name, body)
        ana.attempt("revoke", "laptop", "--since", "now", timeout=10)
        ana.do("store", "remove", ana.folder, full.url, timeout=60)
        ana.do("revoke", "laptop", "--since", "now", timeout=60)
        put(ben, "after.txt", b"after")
        settle(ben, ana)
        rig.expect(tree(ana) == tree(ben) and len(tree(ana)) == 2, "the folders differ")
        return "the store is removed, and the revocation is done"


rig.bar(check)
