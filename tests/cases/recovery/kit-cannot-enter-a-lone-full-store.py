"""The kit restores nothing from a space's only store while that is full.

With three stores a recovery makes room from surplus copies. One or two stores have none.

Right: the kit restores the files with every device lost. CONTROL=1 sets no quota.
"""

import os

import rig
from faults import fill
from folders import found, put, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "recording", os.urandom(3_000_000))
        ana.do("sync")
        if not CONTROL:
            fill(world.stores[0])
        kit, fresh = world.root / "kit", world.device("fresh")
        kit.write_text(world.kit)
        status, _, text = fresh.attempt("recover", fresh.folder, "--kit-file", kit, timeout=15)
        rig.expect(tree(fresh) == tree(ana), f"`recover` exits {status}: {text[:100]}")
        return "restored"
