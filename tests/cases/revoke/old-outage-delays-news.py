"""Half a minute after a plain outage, a saved file takes more than 30 s to arrive, on healthy stores.

The stores answer 503 for 15 s, and then all is well. They never ration requests. Some 30 s later, during a
revocation, whichever colleague's laptop is then the busiest is closed, and Ben saves small files.

Right: each file is in every running device's folder within 30 s of being saved. Wrong: the devices took the outage
for a rate limit, rely on one of them to look for news, and are slow to replace it. CONTROL=1 leaves the outage out.
Exits 0 if no file is late.
"""

import collections
import contextlib
import os
import time

import rig
from world import Device, World, thread

STALE_S, OUTAGE_S, CALM_S, WRITES = 1, 15, 15, 8


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", STALE_S)
        lost, *others = (world.join(ana, name) for name in ["lost", *"bcdefgh"])
        world.degrade(0.02, STALE_S, False)
        lost.kill()
        others[0].write("before.bin")
        rig.wait_until(lambda: ana.names(), 30, "the first file")
        for store in [] if os.environ.get("CONTROL") else world.stores:
            store.fail("refuse")
        for device in others:
            device.write(f"by-{device.name}.bin")
        time.sleep(OUTAGE_S)
        for store in world.stores:
            store.heal()
        for number in range(CALM_S // 5):
            ana.write(f"calm-{number}.bin")
            time.sleep(5)
        thread(ana.revoke, lost, 150)
        time.sleep(18)
        gets = collections.Counter(r.who for r in world.requests if r.at > world.now() - 15 and r.method == "GET")
        closed = max(others, key=lambda device: gets[device.name])
        closed.kill()
        ben, *readers = (device for device in others if device is not closed)
        for number in range(WRITES):
            ben.write(f"story-{number}.bin")
            time.sleep(3)
        with contextlib.suppress(rig.Short):
            rig.wait_until(lambda: all(set(ben.names()) <= set(device.names()) for device in readers), 60, "the files")

        def when(device: Device, event: str, path: str) -> float:
            times = (e["t"] for e in world.events if (e.get("dev"), e.get("event"), e.get("path")) == (device.name, event, path))
            return next(times, world.now())

        time.sleep(1)
        paths = [f"story-{number}.bin" for number in range(WRITES)]
        waits = [round(max(when(device, "fetched", path) for device in readers) - when(ben, "saved", path), 1) for path in paths]
        figure = f"seconds from `saved` to the last folder: {waits}; the stores ran at most {world.lag:.1f} s late"
        rig.expect(max(waits) <= 30, figure)
        return figure


rig.bar(check)
