"""On full stores a revocation waits for room, and `compact` waits for the revocation.

The stores are at their quota, and four fifths of what they hold is past the history period and seen by everyone.
A device is revoked. The change of keys, or else the move, needs room. `compact` would make it, but refuses while "a
change of keys is under way". So the revocation is never done, and with no room at all nobody can save again either.
Exits 0 if `compact` and `revoke`, tried in turn, get the revocation done. CONTROL=1 compacts before it revokes.
ROOM is the bytes that each store has left: with 200000 the keys change, and the move is what waits.
"""

import os
import time

import rig
from folders import found, join, put
from rig import CONTROL
from world import Connection, Store, World


def set_quota(world: World, room: int) -> None:
    def size(store: Store) -> int:
        return sum(len(states[-1].value or b"") for states in store.states.values())

    quotas, serve = {store: size(store) + room for store in world.stores}, Connection.serve

    def limited(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
        if method == "PUT" and size(store) + len(body) > quotas[store]:
            return self.reply(507)
        return serve(self, store, asked, method, name, body, delay)

    Connection.serve = limited


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        cy = join(world, ana, "cy")
        for _ in range(5):
            put(ana, "draft.bin", os.urandom(500_000))
            ana.do("sync")
        cy.do("sync")
        ana.do("sync")
        time.sleep(2)
        set_quota(world, int(os.environ.get("ROOM", 0)))
        ana.start()
        if CONTROL:
            ana.do("compact", ana.folder)
        ana.attempt("revoke", "cy", "--since", "now", timeout=15)
        compacted, _, said = ana.attempt("compact", ana.folder, timeout=40)
        revoked, _, text = ana.attempt("revoke", "cy", "--since", "now", timeout=40)
        figure = f"compact exits {compacted}: {said}\nrevoke exits {revoked}: {text[:150]}"
        rig.expect(revoked == 0, figure)
        return figure


rig.bar(check)
