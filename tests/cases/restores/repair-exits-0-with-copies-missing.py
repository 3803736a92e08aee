"""`check --repair` exits 0 although it could not put some copies back.

A home store has lost its disk, and while it is refilled it turns away the puts of a large object. The command also
counts as "repaired" the pickup parities that it leaves there, which it never counted as bad. So each device in the
space hides one copy that failed. `status` says nothing, and the file stays a copy short.
Exits 0 if `check --repair` fails, or the store has the copy. CONTROL=1 turns nothing away.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "interview.bin", os.urandom(300_000))
        ana.do("sync")
        join(world, ana, "ben").do("sync")
        store = world.stores[0]
        store.heal({})
        if not CONTROL:
            store.retry_after = lambda who, method, name, body: int(method == "PUT" and len(body) > 200_000)
        status, lines, _ = ana.attempt("check", "--repair", ana.folder, timeout=120)
        has_copy = any(it.size > 200_000 for it in store.disk().values())
        figure = f"check --repair exits {status} with {lines}; the store has the file's copy: {has_copy}"
        rig.expect(status != 0 or has_copy, figure)
        return figure


rig.bar(check)
