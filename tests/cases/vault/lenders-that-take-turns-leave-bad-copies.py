"""Two lenders take turns at vaulting one film. Ana puts most of it, and goes off. The server puts it on one store only, and goes off too.
Ana comes back and finishes. No store loses anything, and every put of hers is taken by all three.

Right: `check` finds no bad copy. With CONTROL=1 the server stays off.
"""

import os

from copies import LARGE, blobs
from folders import found, join, put
from rig import CONTROL, after, bar, expect, wait_until
from vaults import lend
from world import Connection, Device, Store, World


def take_over(lender: Device) -> None:
    """A run may leave the work to a lender that it hears from, so the news is read before it starts."""
    lender.do("sync", timeout=180)
    lender.start()


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        server = join(world, ana, "server", ["--admin"], ["--names-only"])
        server.start()
        put(ana, "film", os.urandom(3_000_000))
        ana.do("sync")
        for lender in (ana, server):
            lend(world, lender, "1h")
        server.kill()
        common, first, is_hindered = blobs(world.stores[0]), list[str](), True

        def lossy(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if is_hindered and len(body) > LARGE and name not in common:
                first.append(name)
                if store.index > 0 if self.who == "server" else name == first[0]:
                    return self.transport.abort()  # one with no answer is waited for a minute, up to six times
            serve(self, store, asked, method, name, body, delay)

        serve, Connection.serve = Connection.serve, lossy

        def pieces_by(who: str) -> int:
            return sum(
                it.put_by == who and it.size > LARGE and name not in common for store in world.stores for name, it in store.disk().items()
            )

        lend(world, ana)
        ana.kill()
        take_over(ana)
        wait_until(lambda: pieces_by("ana") >= 6 and after(3), 60, "setting up: Ana does not begin")
        ana.kill()
        if not CONTROL:
            take_over(server)
            wait_until(lambda: pieces_by("server") >= 3, 100, "setting up: the server does not begin")
            server.kill()
        is_hindered = False
        take_over(ana)
        wait_until(lambda: after(1) and not common & blobs(world.stores[0]), 100, "setting up: Ana does not finish")
        status, lines, _ = ana.attempt("check", ana.folder)
        figure = f"`check` exits {status}, and counts {lines[-1]['bad_copies']} bad copies"
        expect(status == 0, figure)
        return figure
