"""`unshare` cannot end a link whose store is full, and the link goes on opening.

The space has a fourth store, as the manual advises, and the link is on it. That store fills up. It still
serves and deletes, and the space saves to the others. `unshare` stays pending for good and deletes nothing,
because it first wants to put a notice there. Any holder of a link can fill its store.

Right: with every store up, the link stops opening within 30 s. A cut-off does this on full stores.
CONTROL=1: the store is not full.
"""

import os

import rig
from faults import fill
from folders import opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        text = os.urandom(100_000)
        put(ana, "report", text)
        shared = ana.do("share", ana.folder / "report")[0]
        store = next(store for store in world.stores if store.url in shared["credentials_for"])
        if not CONTROL:
            fill(store)
        put(ana, "other", os.urandom(100_000))
        ana.do("sync")
        status = ana.attempt("unshare", ana.folder / "report", timeout=60)[0]
        rig.expect(opened(world, shared["link"]) != text, f"after 60 s `unshare` exits {status}, and the link still gives the file")
    return "the link has ended"
