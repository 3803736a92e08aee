"""With every store full and a save queued, `unshare` deletes nothing, and the link goes on opening.

Right: with every store up, the link stops opening. A cut-off does this on full stores. CONTROL=1: the stores are not full.
"""

import os

import rig
from faults import fill
from folders import found, opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    for has_queue in (False, True):
        with World(3) as world:
            ana, text = found(world, "ana", world.stores), os.urandom(100_000)
            put(ana, "report", text)
            put(ana, "note", b"a note")
            ana.do("sync")
            link = ana.do("share", ana.folder / "report")[0]["link"]
            for store in [] if CONTROL else world.stores:
                fill(store)
            if has_queue:
                (ana.folder / "note").unlink()
                ana.attempt("sync", timeout=10)
            status = ana.attempt("unshare", ana.folder / "report", timeout=60)[0]
            rig.expect(opened(world, link) != text, f"`unshare` exits {status}, and the link still gives the file (queue: {has_queue})")
    return "the link has ended"
