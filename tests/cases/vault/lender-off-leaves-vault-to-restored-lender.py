"""`lender off` destroys the last key to the vault, because the other lender's disk has gone back to before it lent.

Right: once `lender off` has exited 0, a new device fetches every file, with no kit.
CONTROL=1: the other lender keeps its disk.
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
        backup = ben.backup("early")
        lend(world, ben)
        rig.wait_until(lambda: after(1) and len(ana.do("status")[0]["lenders"]) == 2, 60, "setting up: two lenders")
        if not CONTROL:
            ben.restore(backup)
        status = ana.attempt("lender", "off", ana.folder, timeout=25)[0]
        if not CONTROL:
            ben.start()
        if status:
            ana.do("lender", "off", ana.folder, timeout=120)
        fresh = join(world, ana, "fresh", "--names-only")
        rig.expect(fetches(fresh, "archive", data), f"`lender off` exits {status}, and a new device cannot fetch the file")
    return "the file can be fetched after `lender off`"
