"""The store goes back to a backup, and the admin who slept through a revocation never hears of it.

Ben revokes Dee's laptop, and the store is restored to the day before. Ana, the other admin, changes a role before Ben is back.
Only Ben sees the fork, and he never gets past putting his log back, which the fork forbids.

Right: once both have synced the fork ends, and the laptop fetches nothing that is saved later (the brief).
CONTROL=1 restores nothing.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben, dee = join(world, ana, "ben", ["--admin"]), join(world, ana, "dee")
        join(world, ana, "cai")
        settle(ana, ben, dee)
        backup = store.disk()
        expect(ben.revoke(dee)[0] == 0, "set-up: the revocation is not done")
        store.heal(None if CONTROL else backup)
        ana.do("role", ana.folder, "cai", "read-only")
        put(ben, "story.txt", b"Ben's")
        deadline = time.monotonic() + 80
        while "story.txt" not in tree(ana) and time.monotonic() < deadline:
            ben.attempt("sync", timeout=30)
            ana.attempt("sync", timeout=30)
        put(ana, "secret.txt", b"the source's name")
        ana.attempt("sync", timeout=20)
        dee.attempt("sync", timeout=20)
        states = [it["state"] for it in ben.attempt("status")[1][0]["revocations"]]
        figure = f"Ben shows {states}, the laptop has {sorted(tree(dee))}, and Ana {sorted(tree(ana))}"
        expect(not tree(dee) and "story.txt" in tree(ana), figure)
        return figure
