"""`cut off` does not wait for one home store of three whose puts all hang, or that answers every get with junk.

Right: "`cut off` comes in seconds" once a majority of the homes is in reach. CONTROL=1 leaves the store sound.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from spaces import states
from world import Connection, State, Store, World


def swallow_puts(store: Store) -> None:
    serve = Connection.serve

    def unless_put(self: Connection, to: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
        if to is not store or method != "PUT":
            serve(self, to, asked, method, name, body, delay)

    Connection.serve = unless_put  # type: ignore[method-assign]


def serve_junk(store: Store) -> None:
    apply = store.apply

    def junk(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        return (200, State(0, os.urandom(300), 0, None, None)) if method == "GET" else apply(who, method, name, body)

    store.apply = junk  # type: ignore[method-assign]


@rig.bar
def check() -> str:
    said = {}
    for fault in swallow_puts, serve_junk:
        with World(3) as world:
            desk = found(world, "desk", world.stores)
            put(desk, "story.txt", b"the story")
            desk.do("sync")
            join(world, desk, "laptop")
            if not CONTROL:
                fault(world.stores[0])
            lines = desk.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=30)[1]
            said[fault.__name__] = states(lines)[-1]
    rig.expect("pending" not in said.values(), str(said))
    return str(said)
