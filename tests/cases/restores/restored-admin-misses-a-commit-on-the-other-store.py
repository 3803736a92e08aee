"""The admin and one of two stores go back to before a revocation, and the admin stops for good as a copy of itself.

Ana's computer hosts the first store. After its backup she revokes Eve. The computer is restored, and both stores are up.
Her device finds its own grant on the second store, but may ask only the first for the commit.

Right: no copy runs, so Ana's `sync` succeeds (docs/design/security.md). CONTROL=1 revokes nobody.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        (first, second), ana = world.stores, found(world, "ana", world.stores)
        cai, eve = join(world, ana, "cai"), join(world, ana, "eve")
        settle(ana, cai, eve)
        old, home = first.disk(), ana.backup("old")
        if not CONTROL:
            ana.do("revoke", "eve", "--since", "now")
        settle(ana, cai)
        new = second.disk()
        # Which store is asked is a matter of chance, and so is which of her tasks hears first.
        world.latency = lambda: world.dice.choice([0, 0, 0, 0.002, 0.01, world.dice.uniform(0, 0.15)])
        for _ in range(30):
            first.heal(old)
            second.heal(new)
            ana.restore(home)
            put(ana, "ana.txt", b"Ana's")
            status, _, text = ana.attempt("sync")
            rig.expect(status == 0, f"Ana's sync exits {status}: {text.splitlines()[:1]}")
        return "the restored admin goes on"
