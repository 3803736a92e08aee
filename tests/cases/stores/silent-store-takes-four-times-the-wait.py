"""With stores that do not answer, a command gives up after 42 s, not the documented 10 s.

The patience starts only when a first attempt has failed, and bounds no attempt, so two are made in full.
Exits 0 if `sync` exits 75 within 25 s. CONTROL=1: the stores refuse connections.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    from world import World

    with World(3) as world:
        ana = world.found("ana", 0)
        ana.kill()
        ana.disconnect("reset" if CONTROL else "silent")
        began = time.monotonic()
        status = ana.finish(ana.command("sync"))[0]
        took = time.monotonic() - began
        figure = f"sync exits {status} after {took:.0f} s"
        rig.expect(status == 75 and took < 25, figure)
        return figure


rig.bar(check)
