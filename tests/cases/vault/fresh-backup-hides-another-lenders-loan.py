"""All stores go back to a backup from seconds before a loan, and the lender that made it is off.

The other lender was running. Its markers are as it left them, so it takes the first one's ledger for whole.

Right: `moved` is not said while a store has the file under a name that the laptop used. CONTROL=1 restores nothing.
"""

import time

import rig
from rig import CONTROL
from vaults import borrow, expect_recalled, two_lenders
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben, laptop = two_lenders(world)
        ana.freeze()
        backups = [store.disk() for store in world.stores]
        known = borrow(world, laptop)
        ana.thaw()
        time.sleep(8)
        ben.kill()
        for store, backup in zip(world.stores, backups):
            store.heal(None if CONTROL else backup)
        expect_recalled(world, ana, known, must_end=CONTROL)
        ben.start()
        expect_recalled(world, ana, known)
    return "`moved` waited for the lender that had the record"
