"""What has arrived of an interrupted download stays in `.cranny` for ever once its file is ignored.

Ben stops a `sync` that is fetching a film of 60 MB, and ignores the film, for which he has no room. Every later `sync` says SAFE. The
hidden file keeps all 60 MB, with the plain text that had arrived, and nothing lists it. The same happens if a colleague moves the film
to a folder that he does not follow.

Right: after a `sync`, nothing of the film is on his disk.
CONTROL=1 has Ana delete the film.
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
            (ana.folder / "raw/film.mov").unlink()
            ana.do("sync")
        else:
            put(ben, ".crannyignore", b"raw/\n")
        for _ in range(3):
            ben.do("sync")
        figure = f".cranny holds {hidden() // 10**6} MB"
        rig.expect(hidden() < 1_000_000, figure)
        return figure


rig.bar(check)
