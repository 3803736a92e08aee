"""A put that the network holds up, so that it can land after a move has deleted its name."""

import os
from collections.abc import Callable
from functools import partial

from copies import LARGE
from folders import put
from world import Connection, Device, Store


def hold_last_copy(writer: Device, store: Store) -> Callable[[], object]:
    """Saves a file, of which the network holds up the copy for one store. Returns what lets that land."""
    held, serve = list[Callable[[], object]](), Connection.serve

    def slow(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
        if on is store and method == "PUT" and len(body) > LARGE:
            return held.append(partial(on.apply, self.who, method, name, body))
        serve(self, on, asked, method, name, body, delay)

    Connection.serve = slow
    put(writer, "sources.jpg", os.urandom(2 * LARGE))
    writer.attempt("sync", timeout=8)
    Connection.serve = serve
    assert held, "setting up: no copy is held up"
    return partial(store.world.in_loop, held[0])
