"""The stores are two thirds full, and all that is in the vault. A laptop fetches it all, as any that joins does, and is stolen.

Right: `moved` comes, since the lender is up, and colleagues save on. The recall copies a batch of up to 2 GiB before it deletes
any of it. So it takes all the room and stops for good, and no colleague can save 2 MB.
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
        ben = join(world, ana, "ben", [], ["--names-only"])
        for number in range(5):
            put(ana, f"interview{number}", os.urandom(10_000_000))
            ana.do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 50_000_000)
            lend(world, ana, "1h")
        join(world, ana, "laptop").do("sync")
        for store in world.stores:
            fill(store, room=25_000_000)

        revoked = ana.attempt("revoke", "laptop", "--since", "now", "--until", "moved", timeout=60)[0]
        put(ben, "photo", os.urandom(2_000_000))
        saved = ben.attempt("sync", timeout=20)[0]
        refusals = sum(it.who == "ana" and it.status == 507 for it in list(world.requests))
        figure = f"`revoke --until moved` exits {revoked} after {refusals} refused puts, and a colleague's `sync` exits {saved}"
        rig.expect(revoked == 0 and saved == 0, figure)
        return figure
