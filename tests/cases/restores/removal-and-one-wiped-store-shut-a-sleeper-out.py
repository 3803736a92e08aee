"""A device that sleeps through `store remove` is out of the space for good once a single store is wiped.

The removed store still runs, but the removal has deleted the sleeper's share there. Two shares are left, and both are needed.
`check --repair` on the admin finds nothing wrong. With OUT=1 the store is only out, and the sleeper cannot sync meanwhile.

Right: with three stores or more, one that is emptied or out stops no device. CONTROL=1 removes no store.
"""

import os

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        old, failing, _, new = world.stores
        desk = found(world, "desk", world.stores[:3])
        laptop = join(world, desk, "laptop")
        settle(desk, laptop)
        desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
        if not CONTROL:
            desk.do("store", "remove", desk.folder, old.url)
        put(desk, "story.txt", b"the story")
        desk.do("sync")
        if os.environ.get("OUT"):
            failing.fail("reset")
        else:
            failing.heal({})
            desk.do("check", desk.folder, "--repair")
        status, _, said = laptop.attempt("sync")
        figure = f"`sync` exits {status}, gets {sorted(tree(laptop))}, and says {said[:120]!r}"
        rig.expect(status == 0 and "story.txt" in tree(laptop), figure)
        return figure
