"""A space has two lenders, and a film that is larger than the room which is left on the stores. One of them begins to vault it.

Right: it gives that room back, as a lone lender does, and a colleague's save of 5 MB fits. With CONTROL=1 there is one lender.
"""

import os
import time

import rig
from faults import fill
from folders import found, join, put
from vaults import lend
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        server, ben = join(world, ana, "server", ["--admin"], ["--names-only"]), join(world, ana, "ben", [], ["--names-only"])
        server.start()
        put(ana, "film", os.urandom(40_000_000))
        ana.do("sync")
        for lender in [ana] if rig.CONTROL else [ana, server]:
            lend(world, lender, "1h")
        fill(world.stores[0], room=20_000_000)
        lend(world, ana)
        rig.wait_until(lambda: rig.after(1) and any(it.status == 507 for it in list(world.requests)), 90, "setting up: no vaulting")
        time.sleep(20)

        put(ben, "recording", os.urandom(5_000_000))
        saved = ben.attempt("sync", timeout=20)[0]
        rig.expect(saved == 0, f"a colleague's `sync` exits {saved}")
        return "the save fits"
