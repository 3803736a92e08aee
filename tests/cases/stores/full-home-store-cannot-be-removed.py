"""A home store that is full can never be removed, and trying it stops compaction and every later `done`.

One of four stores is at its quota. It serves gets and deletes, and the others have room. `store remove` changes the
keys, but the older epoch is closed only once its grants are on every old home store, the full one too. So nothing is
ever moved or deleted, and `compact`, which could make room, now refuses as well. Only the false word that the store is
destroyed ends it. Exits 0 if the removal finishes. CONTROL=1 sets no quota.
"""

import os

import rig
from folders import join, put
from rig import CONTROL
from world import Connection, Store, World


def set_quota(full: Store) -> None:
    def size() -> int:
        return sum(len(states[-1].value or b"") for states in full.states.values())

    quota, serve = size(), Connection.serve

    def limited(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
        if store is full and method == "PUT" and size() + len(body) > quota:
            return self.reply(507)
        return serve(self, store, asked, method, name, body, delay)

    Connection.serve = limited


def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        join(world, ana, "ben")
        put(ana, "interview.bin", os.urandom(500_000))
        ana.do("sync")
        store = world.homes[0]
        if not CONTROL:
            set_quota(store)
        status, _, text = ana.attempt("store", "remove", ana.folder, store.url, timeout=75)
        compacted = ana.attempt("compact", ana.folder, timeout=10)[0]
        figure = f"store remove exits {status}: {text[-170:]}\ncompact exits {compacted}"
        rig.expect(status == 0, figure)
        return figure


rig.bar(check)
