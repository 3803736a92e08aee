"""A keeper changes the keys after a borrower's were stolen, and is switched off. Ana revokes the borrower, and `done` waits for the
keeper's word on its loans. The keeper comes back, and its deletions of grants are slow, so that word comes first.

Right: after `done` the live keys gain nothing, not even that grant. With CONTROL=1 the deletions are prompt.
"""

import os

import rig
from folders import found, join, put
from stops import Stolen, join_keeper
from world import Connection, Store, World

SIZE, GRANT_BYTES, SLOW = 300_000, range(1400, 2200), 5


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        keeper = join_keeper(world, ana, "keeper", "1s")
        first, borrower, _ = (join(world, ana, name, [], ["--names-only"]) for name in ("first", "borrower", "dee"))
        put(ana, "photo", os.urandom(SIZE))
        ana.do("sync")
        rig.wait_until(lambda: rig.after(1) and keeper.do("status")[0]["vaulted_bytes"] >= SIZE, 180, "setting up: no vault")
        Stolen(first).expect_done(ana)  # which deletes the common copies
        borrower.do("sync")
        borrower.do("get", borrower.folder / "photo")
        stolen, grants, slowed, serve = Stolen(borrower), set[str](), list[str](), Connection.serve

        def slow(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if self.who == "keeper" and method == "PUT" and len(body) in GRANT_BYTES:
                grants.add(name)
            if self.who == "keeper" and method == "DELETE" and name in grants:
                slowed.append(name)
                world.loop.call_later(0 if rig.CONTROL else SLOW, serve, self, on, asked, method, name, body, delay)
            else:
                serve(self, on, asked, method, name, body, delay)

        Connection.serve = slow
        keeper.do("role", keeper.folder, "dee", "read-only")
        ana.do("sync")
        keeper.kill()
        rig.expect(not stolen.is_done(ana, 25), "setting up: `done` does not wait for the keeper")
        keeper.start()
        stolen.expect_done(ana)
        rig.expect(slowed, "setting up: the keeper deletes no grant")
    return "the keeper's grant is gone by `done`"
