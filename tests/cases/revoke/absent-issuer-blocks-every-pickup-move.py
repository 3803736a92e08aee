"""The admin that changed the keys stays away, and the other admin only runs `sync`. A member's `passphrase` never ends.

Its laptop was shut just after it had let that admin in. So the older epoch stayed open, and no pickup moves while it is.

Right: the other admin's `sync` takes the closing over, once it has been left for some minutes. CONTROL=1: the first admin syncs again.
"""

import rig
from folders import found, join, settle
from rig import CONTROL, Word
from world import World


@rig.bar
def check() -> str:
    rig.need("faketime")
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        settle(ana, ben)
        ana.start()
        cy = join(world, ana, "cy", ["--admin"])
        ana.kill()
        if CONTROL:
            ana.do("sync")
        settle(ben, cy)
        ben.env |= dict.fromkeys(("CRANNY_NEW_PASSPHRASE", "CRANNY_PASSPHRASE"), "five or more random words")
        ben.attempt("passphrase", timeout=10)
        later: list[Word] = ["faketime", "--exclude-monotonic", "-f", "+1h", rig.program("cranny"), "--home", cy.home, "--json"]
        cy.command = lambda *args: cy.spawn([*later, *args])
        cy.do("sync")
        status, _, said = ben.attempt("passphrase", timeout=45)
        figure = f"an hour later `passphrase` exits {status}, and says {said[-170:]!r}"
        rig.expect(status == 0, figure)
        return figure
