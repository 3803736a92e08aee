"""A third copy that is still on its way when `sync` ends is never made, and nothing says so.

One store of three is slow to take large puts, and drops one whose sender has gone. `sync` saves a file on the other
two, waits a little for the third, and ends. The store is then quick again. No later `sync` makes the copy, and
`status` says SAFE with no warning. Only `check` finds it missing.

Right: missed copies are made, and `status` says so until then. CONTROL=1 has the store refuse that put instead.
"""

import os

import rig
from folders import found, put
from rig import CONTROL
from world import Connection, Store, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.do("sync")
        serve = Connection.serve

        def slow(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if store.index < 2 or len(body) < 100_000:
                serve(self, store, asked, method, name, body, delay)
            elif CONTROL:
                self.reply(502)
            else:
                world.loop.call_later(15, lambda: self.transport.is_closing() or serve(self, store, asked, method, name, body, delay))

        Connection.serve = slow
        put(ana, "interview.bin", os.urandom(500_000))
        ana.do("sync")
        Connection.serve = serve
        for _ in range(3):
            ana.do("sync")
        said = ana.do("status")[0]
        large = [sum(state.size > 100_000 for state in store.disk().values()) for store in world.stores]
        figure = f"the stores hold {large} copies; status says {said['state']}, with warnings {said['warnings']}"
        rig.expect(large[2] == large[0], figure)
        return figure
