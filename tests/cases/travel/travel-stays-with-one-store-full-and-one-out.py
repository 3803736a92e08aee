"""`travel`, even with `--force`, leaves files and keys on the disk while one home store is full and another is out.

Two homes answer and delete, which is enough to destroy the keys. The departure flag reaches one only, and the error that
comes last is not that of the full store.

Right: it refuses only "if too few stores answer to destroy its keys" (docs/guide/devices.md).
CONTROL=1: the second store is full too, and not out.
"""

import rig
from faults import fill
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        put(desk, "sources.txt", b"the sources")
        laptop = join(world, desk, "laptop")
        settle(desk, laptop)
        fill(world.stores[0])
        if CONTROL:
            fill(world.stores[1])
        else:
            world.stores[1].fail("silent")
        status, _, said = laptop.attempt("travel", "--force", timeout=75)
        figure = f"`travel --force` exits {status}, leaves {sorted(tree(laptop))}, and says {said[:120]!r}"
        rig.expect(status == 0 and not tree(laptop), figure)
        return figure
