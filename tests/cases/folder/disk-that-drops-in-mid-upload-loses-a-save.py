"""A space keeps its large files on one server for content only. Its disk is unmounted while Ben uploads a film, whose last blobs land in the
empty mount point. The place is looked at only before a put, and that look stands for some seconds, so the film is called saved.
Only his device can then mend it, and that stays off.

Right: if the film is called saved, Ana can fetch it once the disk is back (B1, B2). With CONTROL=1 the server goes down instead.
"""

import os

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import State, World


@bar
def check() -> str:
    with World(2) as world:
        home, server = world.stores
        ana = found(world, "ana", [home])
        ben = join(world, ana, "ben")
        ana.do("store", "add", ana.folder, server.url, "--content-only", "--staleness", "0s")
        settle(ana, ben)
        film, disk, apply, sent = os.urandom(17 << 20), server.states, server.apply, 0

        def drop_disk(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            nonlocal sent
            if sent < len(film) <= (sent := sent + len(body)):
                if CONTROL:
                    server.fault = "reset"
                else:
                    server.states = {}
            return apply(who, method, name, body)

        vars(server)["apply"] = drop_disk
        put(ben, "film.mov", film)
        status = ben.attempt("sync", timeout=30)[0]
        expect(sent >= len(film), "setting up: the film is not sent")
        server.states = disk
        server.heal()

        if status:
            ben.do("sync")
        said = ana.attempt("sync")[2]
        figure = f"Ben's `sync` exits {status}. With the disk back, Ana's says {said!r}"
        expect(tree(ana) == {"film.mov": film}, figure)
        return figure
