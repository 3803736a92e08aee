"""With all stores up, a later admin's `sync --timeout 30s` never finishes while the first admin's laptop is shut.

The first admin lets two more in, and is shut before it has closed the older epoch. The others' `sync` now waits for its turn to take
that over, which is many staleness bounds, and the wait starts anew in each process.

Right: with the device and all stores up, nothing is pending after 30 s. CONTROL=1: the first admin syncs before it is shut.
"""

import rig
from folders import join, put
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.device("ana")
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "5s")
        ana.start()
        others = [join(world, ana, name, ["--admin"]) for name in ("ben", "cy")]
        if CONTROL:
            ana.do("sync", timeout=90)
        ana.kill()
        cy = others[-1]
        put(cy, "story.txt", b"a draft")
        tries = [cy.attempt("sync", timeout=30) for _ in range(2)]
        figure = f"two `sync --timeout 30s` end with {[(status, states(lines)) for status, lines, _ in tries]}"
        rig.expect(tries[-1][0] == 0, figure)
        return figure
