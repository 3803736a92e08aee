"""One of three home stores is silent. `card new` waits 15 s for it, does without it, and then tries it twice more.

Right: it is tried once. Like any command that writes, this one then gives its last put there 10 s.
"""

import time

from folders import found
from rig import bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.do("sync")
        world.stores[0].fail("silent")
        began = time.monotonic()
        card = ana.do("card", "new")[0]["card"]
        took = time.monotonic() - began
        expect(took < 32, f"`card new` takes {took:.0f} s")
        world.device("editor").do("card", "use", card)
        return f"`card new` takes {took:.0f} s"
