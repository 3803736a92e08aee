"""The stores are two thirds full, and an admin runs `lender on`. Nothing says that this needs room for the whole space once more.

The lender copies until the stores are full, and never asks for the sweep that would delete the first copies.
Right: it vaults and sweeps in steps, gives the room back, or refuses to begin. A colleague's save of 2 MB then fits.
With CONTROL=1 the stores have room for everything twice.
"""

import os
import time

import rig
from faults import fill
from folders import found, join, put
from rig import CONTROL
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
        for store in world.stores:
            fill(store, room=70_000_000 if CONTROL else 25_000_000)
        time.sleep(3)  # until all are old enough

        kit = world.root / "kit"
        kit.write_text(world.kit)
        lent = ana.attempt("lender", "on", ana.folder, "--kit-file", kit, "--after", "1s")[0]
        time.sleep(60)
        put(ben, "photo", os.urandom(2_000_000))
        saved = ben.attempt("sync", timeout=20)[0]
        refusals = sum(it.who == "ana" and it.status == 507 for it in list(world.requests))
        figure = f"`lender on` exits {lent}. A minute and {refusals} refused puts later, a colleague's `sync` exits {saved}"
        rig.expect(saved == 0, figure)
        return figure
