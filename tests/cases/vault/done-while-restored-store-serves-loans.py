"""An admin that does not lend sweeps a restored store and shows `done` again, while that store serves a revoked laptop's loans.

A laptop has fetched a vaulted file, and is revoked through to `moved`. With the lender off, a store is restored from a
backup from before that. Another admin runs `check --repair`.

Right: `moved` is shown only while no store has the file under a name that the laptop used, and again once the lender is back.
CONTROL=1: the store is not restored.
"""

import os

import rig
from folders import put
from rig import CONTROL, after
from vaults import await_vaulted, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        laptop = join(world, ana, "laptop", "--names-only")
        put(ana, "archive", os.urandom(2_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 2_000_000)
        laptop.do("sync")
        laptop.do("get", laptop.folder / "archive")
        laptop.kill()
        known = {it.name for it in world.requests if (it.who, it.method, it.status) == ("laptop", "GET", 200) and it.size > 500_000}
        backup = world.stores[1].disk()
        ben.do("revoke", "laptop", "--since", "now", "--until", "moved", timeout=120)
        ana.kill()
        world.stores[1].heal(None if CONTROL else backup)
        ben.attempt("check", ben.folder, "--repair")

        def is_moved() -> bool:
            shown = [it["moved"] for it in ben.attempt("status")[1][0]["revocations"]]
            served = known & set(world.stores[1].disk())
            rig.expect(not (all(shown) and served), f"`status` shows `moved` while a store serves {len(served)} of the laptop's blobs")
            return all(shown)

        is_moved()
        ana.start()
        rig.wait_until(lambda: after(1) and is_moved(), 90, "`moved` does not come back with the lender")
    return "`moved` waited for the lender's sweep"
