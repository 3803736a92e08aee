"""The kit restores nothing from full stores.

The only device is lost while the three stores are at their quota. They serve gets and deletes, and hold 3 MB of
garbage. `recover` must put a pickup before it reads anything, and only an admin that is in can compact. So no file
comes back, and the lost device cannot be cut off.

Right: the kit restores the files with every device lost.
CONTROL=1 sets no quota.
"""

import os
import time

import rig
from faults import fill
from folders import found, put, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        put(ana, "recording", os.urandom(3_000_000))
        ana.do("sync")
        (ana.folder / "recording").unlink()
        put(ana, "story.txt", b"the only draft")
        ana.do("sync")
        time.sleep(2)
        for store in [] if CONTROL else world.stores:
            fill(store)
        kit, fresh = world.root / "kit", world.device("fresh")
        kit.write_text(world.kit)
        checked = fresh.attempt("recover", "--check", "--kit-file", kit)[0]
        recovered, _, text = fresh.attempt("recover", fresh.folder, "--kit-file", kit, timeout=40)
        figure = f"`recover --check` exits {checked}; `recover` exits {recovered} with {sorted(tree(fresh))}: {text[:100]}"
        rig.expect(tree(fresh) == tree(ana), figure)
        return figure
