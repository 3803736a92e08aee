"""The last lender destroys its key, because a device that once lent is appointed again but never got the key back.

Ben lends, and stops. Later his `lender on` gives up, as Ana is down just then. His old words make every device list him as
a lender. So `lender off` at Ana leaves the vault to him.

Right: once `lender off` has exited 0, a new device fetches every file, with no kit.
CONTROL=1: Ben has never lent before.
"""

import os

import rig
from folders import put
from rig import CONTROL, after
from vaults import await_vaulted, fetches, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        data = os.urandom(1_000_000)
        put(ana, "archive", data)
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        if not CONTROL:
            lend(world, ben)
            rig.wait_until(lambda: after(1) and len(ana.do("status")[0]["lenders"]) == 2, 60, "setting up: two lenders")
            ben.do("lender", "off", ben.folder, timeout=120)
        ana.kill()
        status = ben.attempt("lender", "on", ben.folder, "--kit-file", world.root / "kit", timeout=15)[0]
        rig.expect(status == 75, f"setting up: `lender on` exits {status} with the lender down")
        ana.start()
        listed = ana.do("lender", "off", ana.folder, timeout=120)[0]["lenders"]
        fresh = join(world, ana, "fresh", "--names-only")
        rig.expect(fetches(fresh, "archive", data), f"a new device cannot fetch the file; the lenders are {listed}")
    return "the file can be fetched after the last lender is turned off"
