"""The stores are two thirds full, and all that is in the vault. One of two lenders is stolen, and the other revokes it.

Right: `done` comes, as it does on such stores with no vault. The emptying copies a batch of up to 2 GiB before it deletes
any of it. So it takes all the room and stops for good: the thief keeps the vault, and no colleague can save 2 MB.
With CONTROL=1 nobody lends, and the revocation moves the same bytes in the same room.
"""

import os

import rig
from faults import fill
from folders import found, join, put
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        server, ben = join(world, ana, "server", ["--admin"], ["--names-only"]), join(world, ana, "ben", [], ["--names-only"])
        for number in range(5):
            put(ana, f"interview{number}", os.urandom(10_000_000))
            ana.do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 50_000_000)
            for lender in (ana, server):
                lend(world, lender, "1h")
        for store in world.stores:
            fill(store, room=25_000_000)

        revoked = ana.attempt("revoke", "server", "--since", "now", timeout=60)[0]
        put(ben, "photo", os.urandom(2_000_000))
        saved = ben.attempt("sync", timeout=20)[0]
        refusals = sum(it.who == "ana" and it.status == 507 for it in list(world.requests))
        figure = f"`revoke` exits {revoked} after {refusals} refused puts, and a colleague's `sync` exits {saved}"
        rig.expect(revoked == 0 and saved == 0, figure)
        return figure
