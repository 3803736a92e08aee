"""The only lender and its stores go back to backups from just before a loan.

Right: `moved` is not said while a store has the file under a name that the laptop used. CONTROL=1 restores nothing.
"""

import os

from folders import put
from rig import CONTROL, bar
from vaults import await_vaulted, borrow, expect_recalled, join, lend
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        laptop = join(world, ana, "laptop", "--names-only")
        put(ana, "archive", os.urandom(1_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        ana.do("sync")
        laptop.do("sync")
        ana.kill()
        copy, backups = ana.backup("before"), [store.disk() for store in world.stores]
        ana.start()
        known = borrow(world, laptop)
        assert known
        if not CONTROL:
            ana.restore(copy)
            for store, backup in zip(world.stores, backups):
                store.heal(backup)
            ana.start()
        expect_recalled(world, ana, known, must_end=CONTROL)
    return "the loan is recalled, or `moved` waits"
