"""A laptop is revoked just after a change of keys, while one store is slow to take the laptop's grant.

Right: once `revoke` says `done`, the stores have no grant that the admin has withdrawn.
CONTROL=1: the store is not slow.
"""

from collections.abc import Callable
from unittest import mock

import rig
from folders import found, join, settle
from rig import CONTROL
from world import Connection, Store, World

# A grant has such a size, and a store that takes so long is within a request's time-out.
GRANT_BYTES, DELAY_S = range(1100, 2000), 8


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop, ben = join(world, ana, "laptop"), join(world, ana, "ben")
        settle(ana, laptop, ben)
        slow, serve = world.stores[2], Connection.serve
        on_their_way: dict[str, list[Callable[[], None]]] = {}
        is_rotating = True

        def land(name: str) -> None:
            while on_their_way[name]:
                on_their_way[name].pop()()

        def serve_slowly(door: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if store is slow and method == "PUT" and len(body) in GRANT_BYTES and is_rotating and name not in on_their_way:
                on_their_way[name] = [lambda: serve(door, store, asked, method, name, body, delay)]
                world.loop.call_later(0 if CONTROL else DELAY_S, land, name)
                return
            serve(door, store, asked, method, name, body, delay)
            if store is slow and method == "DELETE" and name in on_their_way:
                land(name)

        ana.start()
        with mock.patch.object(Connection, "serve", serve_slowly):
            ana.do("role", ana.folder, "ben", "read-only")
            is_rotating = False
            status, _, said = ana.revoke(laptop)
            rig.expect(status == 0, said)
        withdrawn = {it.name for it in list(world.requests) if it.method == "DELETE" and it.store == slow.index} & on_their_way.keys()
        left = withdrawn & slow.disk().keys()
        figure = f"after `done` the slow store has {len(left)} of {len(withdrawn)} keys that were withdrawn"
        rig.expect(withdrawn and not left, figure)
        return figure
