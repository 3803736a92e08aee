"""With one store of four out, `share` never succeeds, and its failed attempt then makes every admin's `sync` and `role` fail.

The fourth store is down, and the space works on the other three. `share` picks the dead store, records a link on
it and retries only that link. Nobody has been given the link, yet from then on each keeper owes it a copy, and any
command that tends the space exits 75 until that store is back or declared destroyed.

Right: either `share` makes a link on a store that works, or it fails and leaves `sync` and `role` working.
CONTROL=1: the same outage, and nobody runs `share`.
"""

import rig
from folders import put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        ben, cy = world.join(ana, "ben"), world.join(ana, "cy")
        put(ben, "report.txt", b"for the press")
        settle(ben, ana)
        ben.kill()
        next(store for store in world.stores if store not in world.homes).fail("reset")
        shares = [] if CONTROL else [ben.attempt("share", ben.folder / "report.txt", timeout=20)[0] for _ in range(2)]
        synced = ana.attempt("sync", timeout=20)[0]
        demoted = ana.attempt("role", ana.folder, cy.name, "read-only", timeout=45)[0]
        rig.expect((synced, demoted) == (0, 0), f"`share` exits {shares}; then the admin's `sync` exits {synced}, and `role` {demoted}")
    return "the space goes on working"
