"""Beside `run`, an admin types `revoke` during an outage, and goes on working. The stores come back, and answer slowly.

Right: her new file goes up only after the cut-off has begun. CONTROL=1 writes it after the outage.
"""

import os
import time

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        ana.start()
        time.sleep(3)
        share = next(it.name for it in world.requests if (it.who, it.method) == ("laptop", "PUT") and it.name in world.stores[0].disk())
        ana.disconnect()
        time.sleep(3)
        rig.expect(ana.attempt("revoke", "laptop", "--since", "now", timeout=5)[0] == rig.NOT_FINISHED, "setting up: no outage")
        order: list[str] = []

        def note(who: str, method: str, name: str, body: bytes) -> int:
            if (method, name) == ("DELETE", share):
                order.append("cut-off")
            elif method == "PUT" and len(body) > 100_000:
                order.append("upload")
            return 0

        world.stores[0].retry_after = note
        world.degrade(0.1, 0, False)
        if CONTROL:
            ana.reconnect()
            rig.wait_until(lambda: order, 60, "the cut-off")
        put(ana, "new.bin", os.urandom(200_000))
        ana.reconnect()
        rig.wait_until(lambda: "upload" in order, 120, "the upload")
        rig.expect(order[0] == "cut-off", f"the file went up under the lost laptop's keys: {order}")
        return "the file waits for the revocation"
