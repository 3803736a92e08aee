"""`role` demotes the last lender, after which no device can fetch a vaulted file.

Right: whatever `role` answers, a new device fetches every file, with no kit.
CONTROL=1: the admin that is demoted does not lend.
"""

import os

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, fetches, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        join(world, ana, "cy", "--names-only", role=["--admin"])
        data = os.urandom(1_000_000)
        put(ana, "archive", data)
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        status = ben.attempt("role", ben.folder, "cy" if CONTROL else "ana", "writer")[0]
        fresh = join(world, ben, "fresh", "--names-only")
        rig.expect(fetches(fresh, "archive", data), f"`role` exits {status}, and a new device cannot fetch the file")
    return "the vault keeps a lender"
