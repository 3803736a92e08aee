"""A space keeps its large files on one server for content only, under the shared credential. That server starts without its disk.

Ben saves a film, which lands in the empty mount point. `sync` says `in-sync` with no warning, and `evict` reads it back from there and
removes his copy. The disk is then mounted, and no store has the film. A drive that each device reaches in its own way counts as out instead.

Right: a store that holds the only copies, and shows nothing of the space, takes no save. If the film is called saved, Ana can fetch it.
With CONTROL=1 the server is down for that time.
"""

import os

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        home, server = world.stores
        ana = found(world, "ana", [home])
        ben = join(world, ana, "ben")
        ana.do("store", "add", ana.folder, server.url, "--content-only", "--staleness", "0s")
        settle(ana, ben)

        disk = server.disk()
        if CONTROL:
            server.fail("refuse")
        else:
            server.heal({})
        put(ben, "film.mov", film := os.urandom(17 << 20))
        status, lines, _ = ben.attempt("sync", timeout=20)
        evicted = ben.attempt("evict", ben.folder / "film.mov", timeout=20)[0] if status == 0 else None
        server.heal(disk)

        ben.attempt("sync")
        text = ana.attempt("sync")[2]
        expect(
            tree(ana) == {"film.mov": film},
            f"Ben's `sync` exits {status} with warnings {lines and lines[-1].get('warnings')}, and `evict` exits {evicted} "
            f"and leaves {list(tree(ben))}. With the disk back, Ana's `sync` says {text!r}",
        )
        return "Ana has the film"
