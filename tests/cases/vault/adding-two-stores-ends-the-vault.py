"""A keeper's hardware was once replaced, as the guide says. Later the space grows from one store to three while the keeper is off.

Once back, the keeper wants the former keeper's ledger on two homes. It only ever lay on one, which is up and has all of it. After a
minute it closes the vault and empties it. The space has no keeper any more, only the kit can appoint one, and no `status` warns.

Right: `store add` exits 75, so trying again is safe, and the keeper copies the vault. CONTROL=1 leaves the keeper running.
"""

import os
import time

import rig
from folders import found, put
from stops import join_keeper
from vaults import await_vaulted
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        put(ana, "old", os.urandom(900_000))
        ana.do("sync")
        ana.start()
        former = join_keeper(world, ana, "former", "1s")
        await_vaulted(world, former, 900_000, 150_000)
        keeper = join_keeper(world, ana, "keeper", "1s")
        former.do("lender", "off", former.folder, timeout=120)
        former.kill()
        time.sleep(10)

        if not rig.CONTROL:
            keeper.kill()
        for store in world.stores[1:]:
            ana.attempt("store", "add", ana.folder, store.url, "--staleness", "0s", timeout=20)
        if not rig.CONTROL:
            keeper.start()
        end = time.monotonic() + 150
        while (status := ana.do("status")[0])["lenders"] and time.monotonic() < end:
            time.sleep(2)
        figure = f"keepers {status['lenders']}, {status['vaulted_bytes']} bytes vaulted, warnings {status['warnings']}"
        rig.expect(status["lenders"] and status["vaulted_bytes"] and not status["vault_is_emptying"], figure)
        return figure
