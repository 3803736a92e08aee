"""One of three stores gets a new disk, and Ana's `store restored` refills it. Ben, the other admin, is off. Later another store dies, Ben syncs,
and Ana declares it destroyed. The two stores that are left have everything.

Right: Ben's and Ana's saves reach each other (B2, ST1, ST8). CONTROL=1 has Ben sync once before that store dies.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        _, dead, wiped = world.stores
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", ["--admin"])
        put(ben, "first", b"words")
        settle(ben, ana)
        wiped.heal({})
        ana.do("store", "restored", ana.folder, wiped.url)
        ana.do("check", ana.folder)
        if CONTROL:
            ben.do("sync")
        dead.fail("reset")
        ben.attempt("sync", timeout=15)
        ana.do("store", "destroyed", ana.folder, dead.url)
        put(ana, "hers", b"hers")
        ana.do("sync")
        put(ben, "his", b"his")
        status, _, said = ben.attempt("sync", timeout=45)
        ana.do("sync")
        figure = f"Ben's `sync` exits {status}; he has {list(tree(ben))}, and Ana has {list(tree(ana))}; {said[-170:]!r}"
        expect(tree(ana) == tree(ben), figure)
        return figure
