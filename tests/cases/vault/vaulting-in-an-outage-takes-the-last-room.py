"""Three stores are two thirds full, and one of them is out when the only lender begins to vault.

Right: the lender gives back the room of what does not fit, so a colleague's save of 2 MB reaches the other two.
That waits for the third store, and so does every save. With CONTROL=1 no store is out.
"""

import os
import time

from faults import fill
from folders import found, join, put
from rig import CONTROL, bar, expect
from vaults import lend, stored
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben", [], ["--names-only"])
        for number in range(5):
            put(ana, f"interview{number}", os.urandom(5_000_000))
            ana.do("sync")
        for store in world.stores:
            fill(store, room=stored(world) // 2)
        time.sleep(3)  # until all are old enough
        lend(world, ana, "1h")
        if not CONTROL:
            world.stores[2].fail("reset")
        lend(world, ana)
        time.sleep(40)

        put(ben, "photo", os.urandom(2_000_000))
        status, _, text = ben.attempt("sync", timeout=30)
        expect(status == 0, f"a colleague's `sync` exits {status}: {text[:120]}")
        return "the colleague saves"
