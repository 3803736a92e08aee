"""Under `limit --up`, `role` does not return until a following link's large file is copied, which can take hours.

Right: a change of role waits for no link that stays open. CONTROL=1: there is no limit.
"""

import os

import rig
from folders import found, join, put, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben, _ = (join(world, ana, name) for name in ("ben", "cai"))
        put(ana, "latest", b"January")
        ana.do("share", ana.folder / "latest", "--follow")
        settle(ana, ben)
        if not CONTROL:
            ana.do("limit", ana.folder, "--up", "10kB")
        put(ben, "latest", os.urandom(12 << 20))
        ben.do("sync")
        status, _, text = ana.attempt("role", ana.folder, "cai", "read-only", timeout=110)
        figure = f"`role` exits {status}: {text}"
        expect(status == 0, figure)
        return figure
