"""A lender could not put its ledger for a few starts. A copy of its disk then lends, and the original comes back and lends too.

The original puts the entries that it still owes, over the copy's record of a loan to a laptop. That laptop is then revoked.

Right: `moved` is not said while a store has the file under a name that the laptop used. CONTROL=1 lets the first puts through.
"""

import time

import rig
from rig import CONTROL
from twins import copy_of
from vaults import borrow, expect_recalled, join, two_lenders
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben, laptop = two_lenders(world)
        cy = join(world, ana, "cy", "--names-only")
        cy.do("sync")
        ana.kill()
        new = copy_of(world, ben)
        old_names = set(world.stores[0].disk())
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(
                (who, method) == ("ben", "PUT") and name not in old_names and not CONTROL
            )
        cy.attempt("get", cy.folder / "other", timeout=15)
        cy.kill()
        for _ in range(6):
            ben.kill()
            ben.start()
            time.sleep(3)
        ben.kill()
        for store in world.stores:
            store.retry_after = lambda *_: 0
        new.start()
        known = borrow(world, laptop)
        new.kill()
        ben.start()
        cy.do("get", cy.folder / "other")
        time.sleep(5)
        ben.kill()
        ana.start()
        ana.attempt("revoke", "laptop", "--since", "now", "--without", "ben", timeout=120)  # the ledger alone must show the loan
        expect_recalled(world, ana, known)
    return "the copy's loan was recalled"
