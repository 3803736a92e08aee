"""`store add` succeeds while the vault still lies on the first store alone.

A space has one store and a lender. A second store is added, which gives every file a second copy before the command
ends, but for those in the vault. The first store is then lost.

Right: once `store add` has exited 0, the new store has every file.
CONTROL=1: no lender.
"""

import os

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, lend
from world import Store, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "archive", os.urandom(3_000_000))
        ana.do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 3_000_000)
        ana.kill()
        world.stores.append(second := Store(world, 1))
        ana.do("store", "add", ana.folder, second.url, "--staleness", "0s", timeout=120)
        held = sum(state.size for state in second.disk().values())
        rig.expect(held > 3_000_000, f"`store add` exits 0, and the new store holds {held} bytes of a space of 3 MB")
    return "the new store has every file"
