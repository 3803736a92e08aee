"""One lender is off while the other lends. That one goes off too, and all stores go back to before the loan.

Right: `done` waits for the lender that remembers it, and names it. `--without` ends such a wait, for that revocation only.
"""

import rig
from folders import join
from spaces import states
from vaults import borrow, expect_recalled, two_lenders
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben, laptop = two_lenders(world)
        join(world, ana, "phone")
        ana.kill()
        backups = [store.disk() for store in world.stores]
        known = borrow(world, laptop)
        ben.kill()
        for store, backup in zip(world.stores, backups):
            store.heal(backup)
        status, lines, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=40)
        said = states(lines)[-1]
        rig.expect(
            (status, said) == (75, "cut-off") and "--without" in text and "ben" in text, f"`revoke` exits {status} at {said}: {text}"
        )
        said = states(ana.attempt("revoke", "phone", "--since", "now", "--without", "ben", "--until", "moved", timeout=60)[1])[-1]
        rig.expect(said == "moved", f"without that lender, another revocation ends at {said}")
        said = states(ana.attempt("revoke", "laptop", "--since", "now", timeout=5)[1])[-1]
        rig.expect(said != "done", "that ends the first one too")
        ben.start()
        expect_recalled(world, ana, known)
    return "`done` waited for the lender that had the record"
