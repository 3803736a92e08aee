"""Between the content of Ben's story and its manifest, all three stores restart from a snapshot of a moment ago.

Each hangs up on one put, which his device repeats by itself. So the story is called saved, and no store has its content.

Right: if `sync` exits 0, Ana can fetch the story. With CONTROL=1 the stores restart with their own disks.
"""

import os

from folders import found, join, put, tree
from queued import LARGE, copies
from rig import CONTROL, bar, expect
from world import Connection, Store, World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, story, serve = join(world, ana, "ben"), os.urandom(100_000), Connection.serve
        blobs, hung_up = set[str](), set[Store]()

        def restart(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if method == "PUT" and len(body) > LARGE and not hung_up:
                blobs.add(name)
            elif method == "PUT" and blobs and len(body) < LARGE and on not in hung_up:
                hung_up.add(on)
                for blob in [] if CONTROL else blobs:
                    on.states.pop(blob, None)
                return self.transport.abort()
            serve(self, on, asked, method, name, body, delay)

        Connection.serve = restart
        put(ben, "story", story)
        ben.do("sync")
        assert len(hung_up) == 3, "setting up: the manifest is not sent"
        said = ana.attempt("sync", timeout=60)[2]
        figure = f"Ben's `sync` exits 0 with {copies(world.stores)} copies, and Ana's says {said!r}"
        expect(tree(ana) == {"story": story}, figure)
        return figure
