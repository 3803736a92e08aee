"""A store is restored from a backup while a file goes into the vault, and Cranny then deletes the only copy.

A lender vaults a file. Its common copy stays until the next move. The store is restored from a backup that has only
that copy, and another admin revokes a laptop while the lender is off. The move takes the file for vaulted, and deletes it.

Right: a file that was saved before the backup can still be fetched.
CONTROL=1: the store is not restored.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL, after
from vaults import await_vaulted, fetches, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        join(world, ana, "laptop", "--names-only").kill()
        # With this much in the vault, one more file does not make the lender ask for a move.
        put(ana, "old", os.urandom(12_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 12_000_000)
        lend(world, ana, after="1h")
        # A lender changes the keys once more before its next vaulting.
        ana.do("role", ana.folder, "laptop", "read-only")
        data = os.urandom(500_000)
        put(ana, "report", data)
        ana.do("sync")
        ana.do("evict", ana.folder)
        time.sleep(5)
        backup = world.stores[0].disk()
        lend(world, ana)
        rig.wait_until(lambda: after(1) and ben.do("status")[0]["vaulted_bytes"] > 12_500_000, 90, "setting up: it is not vaulted")
        ana.kill()
        if not CONTROL:
            world.stores[0].heal(backup)
        ben.attempt("revoke", "laptop", "--since", "now", timeout=45)
        ana.start()
        ben.do("revoke", "laptop", "--since", "now", timeout=120)
        rig.expect(fetches(ben, "report", data), "the file in the backup cannot be fetched")
    return "the file in the backup can be fetched"
