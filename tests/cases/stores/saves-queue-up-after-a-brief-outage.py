"""For a minute after a brief outage of the only store, each save waits out the staleness bound, and files arrive late.

The store is 4 s stale, and hangs up on everyone for 5 s. Once it is back, Ana saves a small file every second.

Right: Ben has each within 30 s. CONTROL=1 leaves the outage out.
"""

import os
import time

from folders import put
from rig import CONTROL, after, bar, expect, wait_until
from world import World

STALE_S, FILES = 4, 45


@bar
def check() -> str:
    with World(1) as world:
        ana, store = world.found("ana", STALE_S), world.stores[0]
        ben = world.join(ana, "ben")
        put(ana, "first", b"first")
        wait_until(lambda: "first" in ben.names(), 60, "the first file")
        world.degrade(0.03, STALE_S, worst=True)
        if not CONTROL:
            store.fail("reset")
        put(ana, "second", b"second")
        time.sleep(5)
        store.heal()
        written = {}
        for name in map(str, range(FILES)):
            put(ana, name, os.urandom(2000))
            written[name] = world.now()
            time.sleep(1)

        def delays() -> dict[str, float]:
            arrivals = [it for it in world.events[::-1] if it["kind"] == "file" and it["dev"] == ben.name and it["path"] in written]
            return {it["path"]: it["t"] - written[it["path"]] for it in arrivals}

        wait_until(lambda: after(0.5) and len(delays()) == FILES, 60, "Ben's last file")
        figure = f"the slowest file takes {max(delays().values()):.0f} s"
        expect(max(delays().values()) <= 30, figure)
        return figure
