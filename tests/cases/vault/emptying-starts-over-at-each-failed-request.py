"""A vault holds 400 small saves, on a store that answers one request in fifty with a 500. One of its two lenders is stolen.

Right: `done` comes, as it does on that store with no vault. One failed request fails the emptying's whole batch, which then
starts over, so the thief keeps the vault for as long as the store stays like that.
With CONTROL=1 nobody lends, and the revocation moves the same files on the same store.
"""

import os
import time

import rig
from folders import found, join, put
from rig import CONTROL
from vaults import lend
from world import ABSENT, World

FILES = 400


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        server = join(world, ana, "server", ["--admin"], ["--names-only"])
        for number in range(FILES):
            put(ana, f"note{number}", os.urandom(3000))
            ana.do("sync")
        if not CONTROL:
            time.sleep(3)  # until all are old enough
            lend(world, ana)
            rig.wait_until(lambda: rig.after(1) and ana.do("status")[0]["vaulted_bytes"] >= FILES * 3000, 90, "setting up: the vault")
            ana.do("sync")
            for lender in (ana, server):
                lend(world, lender, "1h")
        apply = world.stores[0].apply
        world.stores[0].apply = lambda *request: (500, ABSENT) if world.dice.random() < 0.02 else apply(*request)

        began = world.now()
        status = ana.attempt("revoke", "server", "--since", "now", timeout=180)[0]
        requests = [it.method for it in list(world.requests) if it.at > began]
        counts = {method: requests.count(method) for method in ("PUT", "DELETE")}
        figure = f"`revoke` exits {status} after {world.now() - began:.0f} s and {counts}"
        rig.expect(status == 0, figure)
        return figure
