"""An outage that is long over makes the next revocation take more than 30 s, on a quick link to healthy stores.

The stores answer 503 for 15 s while colleagues save a file each. Then all is well, and for 35 s nothing happens. An admin
then revokes a device in a space that holds ten small files.

Right: "after 30 s with the device and all stores up, no revocation is pending"; it takes under 10 s here. Wrong: it
waits out a lease that is meant for slow links. CONTROL=1 leaves the outage out. Exits 0 if `done` comes in 30 s.
"""

import os
import time

import rig
from rig import present
from world import World

STALE_S, OUTAGE_S, CALM_S = 1, 15, 35


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", STALE_S)
        ben, lost, *others = (world.join(ana, name) for name in ["ben", "lost", *"cdefghij"])
        world.degrade(0.02, STALE_S, False)
        ben.write("before.bin")
        rig.wait_until(lambda: ana.tree() == ben.tree(), 30, "the first file")
        for store in [] if os.environ.get("CONTROL") else world.stores:
            store.fail("refuse")
        for device in (ben, *others):
            device.write(f"by-{device.name}.bin")
        time.sleep(OUTAGE_S)
        for store in world.stores:
            store.heal()
        time.sleep(CALM_S)
        status = ana.status()
        assert ana.tree() == ben.tree() and present(status)["state"] == "in-sync", status
        asked = world.now()
        ana.revoke(lost, timeout=120)
        cut_off, done = (world.claims.get(("lost", state), float("inf")) - asked for state in ("cut-off", "done"))
        figure = f"{CALM_S} s after the outage: `cut off` took {cut_off:.1f} s, and `done` {done:.1f} s"
        rig.expect(done <= 30, figure)
        return figure


rig.bar(check)
