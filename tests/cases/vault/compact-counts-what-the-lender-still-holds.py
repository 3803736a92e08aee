"""`compact` on an admin that does not lend said that it had freed vaulted content, which only a lender can delete.

Right: it reports no more than has left the stores. CONTROL=1 has no lender.
"""

import os
import time

import rig
from folders import put, stop
from rig import CONTROL
from vaults import await_vaulted, join, lend, stored
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "2s")
        put(ana, "recording", os.urandom(6_000_000))
        ana.do("sync")
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 6_000_000)
        (ana.folder / "recording").unlink()
        for device in ana, ben, ana:
            device.do("sync")
        stop(ana)
        time.sleep(8)
        before = stored(world)
        done = ben.do("compact", ben.folder)[0]
        gone = before - stored(world)
        figure = f"`compact` says {done}, and {gone} bytes have left a store"
        rig.expect(done["versions_dropped"] > 0, f"setting up: {figure}")
        rig.expect(done["bytes_freed"] < gone + 1_000_000, figure)
        return figure
