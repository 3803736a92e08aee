"""A link's copy is sent at full speed under `cranny limit --up`.

Right: a limit counts every copy. CONTROL=1: the file has no link.
"""

import os

import rig
from folders import found, put
from rig import CONTROL, expect
from world import World

SIZE = 20 << 20


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "film", os.urandom(SIZE))
        ana.do("sync")
        ana.do("limit", ana.folder, "--up", "100kB")
        began = world.now()
        ana.attempt(*(["sync"] if CONTROL else ["share", ana.folder / "film", "--follow"]), timeout=60)
        sent = sum(it.size for it in list(world.requests) if it.method == "PUT" and it.at >= began)
        took = world.now() - began
        figure = f"at --up 100kB it sends {sent >> 20} MiB in {took:.0f} s"
        expect(sent < 100_000 * took + (9 << 20), figure)
        return figure
