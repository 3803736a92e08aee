"""The gateway before a store for content only is in maintenance for some seconds of a move. It answers every request with 200 and a line of text.

The mover takes that text for each blob's spoiled bytes, and for the marker that shows the store to be serving. The maintenance ends as it goes on to
delete those names, so the deletions reach the store. The only copy of a film is gone, and the revocation is `done`.

Right: the film can be fetched afterwards. With CONTROL=1 the gateway says 502.
"""

import os

from copies import blobs
from folders import found, join, put, tree
from rig import CONTROL, bar, expect
from spaces import states
from world import Connection, Store, World

SPELL = 15


@bar
def check() -> str:
    with World(2) as world:
        home, server = world.stores
        ana = found(world, "ana", [home])
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        ana.do("store", "add", ana.folder, server.url, "--content-only", "--staleness", "0s")
        put(ana, "film.mov", film := os.urandom(17 << 20))
        ana.do("sync")
        ana.do("evict", ana.folder)

        ends: list[float] = []
        old, serve = blobs(server), Connection.serve

        def gateway(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if name in old:
                ends.append(world.now() + (0 if method == "DELETE" else SPELL))
            if store is server and ends and world.now() < min(ends):
                return self.reply(502 if CONTROL else 200, b"Down for maintenance\n", headers=b"Content-Type: text/plain\r\n")
            return serve(self, store, asked, method, name, body, delay)

        Connection.serve = gateway
        lines = ana.revoke(laptop, timeout=90)[1]
        text = ana.attempt("follow", ana.folder, timeout=30)[2]
        expect(
            tree(ana) == {"film.mov": film},
            f"`revoke` says {states(lines)}, {len(blobs(server))} of {len(old)} blobs are left, and `follow` says {text!r}",
        )
        return "the film survives"
