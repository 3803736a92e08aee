"""Ben stops a `sync` that is fetching a film of 60 MB, and runs `forget`. His folder looks empty, and `.cranny` keeps what had arrived.

Right: nothing of the film stays hidden there. CONTROL=1 lets the download end first.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "raw/film.mov", os.urandom(60_000_000))
        ana.do("sync")
        ben.do("limit", ben.folder, "--down", "2MB")

        def hidden() -> int:
            return sum(file.stat().st_blocks * 512 for file in (ben.folder / ".cranny").rglob("*"))

        for seconds in (5, 10, 20, 20, 20):  # the whole film takes 30 s
            if hidden() <= 2_000_000:
                ben.attempt("sync", timeout=seconds)
        rig.expect(hidden() > 2_000_000, "setting up: nothing has arrived")
        if CONTROL:
            ben.do("limit", ben.folder, "--down", "off")
            ben.do("sync")
        ben.do("forget", ben.folder)
        figure = f".cranny holds {hidden() // 10**6} MB"
        rig.expect(hidden() < 1_000_000, figure)
        return figure


rig.bar(check)
