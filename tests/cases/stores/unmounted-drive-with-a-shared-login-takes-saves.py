"""Large files lie only on a store for content only, which all devices reach with one credential. Its disk is not mounted, so its server
shows an empty folder. Ana's `check --repair` finds that, and would hold back a revocation's `done`. She saves a film all the same, and `evict` reads
it back from that folder and removes it. The disk is then mounted again, and no store serves the film.

A drive that each device reaches in its own way counts as out here.

Right: the film stays queued or on her disk, or can be fetched afterwards (RS1, FO12). CONTROL=1 leaves the disk mounted.
"""

import os

from folders import found, put, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, drive, film = found(world, "ana", world.stores[:1]), world.stores[1], os.urandom(17 << 20)
        ana.do("store", "add", ana.folder, drive.url, "--content-only", "--staleness", "0s")
        put(ana, "earlier.mov", os.urandom(17 << 20))
        ana.do("sync")
        disk = drive.disk()
        if not CONTROL:
            drive.heal({})
        ana.attempt("check", ana.folder, "--repair", timeout=15)
        put(ana, "witness.mov", film)
        saved = ana.attempt("sync", timeout=15)[0]
        evicted = ana.attempt("evict", ana.folder / "witness.mov", timeout=15)[0]
        if not CONTROL:
            drive.heal(disk)
        ana.attempt("sync", timeout=30)
        said = ana.attempt("get", ana.folder / "witness.mov", timeout=30)[2]
        figure = f"`sync` exits {saved} and `evict` {evicted}; with the disk mounted, `get` says {said!r}"
        expect(tree(ana).get("witness.mov") == film, figure)
        return figure
