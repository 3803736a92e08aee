"""Once a deleted file's history is compacted, its link cannot be ended or even seen, and its copy stays in the store.

A shared file is deleted, passes the history period, and is compacted. `status` stops listing the link, and
`unshare` by the file's last path exits 1. The link is still open, and the store keeps the file's last content
under the link's key for good, though `compact` has counted the file as freed.

Right: either the link has ended by itself, or `unshare` ends it. Then no store holds its copy.
CONTROL=1: `unshare` comes before the compaction.
"""

import os
import time

import rig
from folders import opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "2s")
        put(ana, "report", os.urandom(2_000_000))
        link = ana.do("share", ana.folder / "report")[0]["link"]
        (ana.folder / "report").unlink()
        ana.do("sync")
        time.sleep(5)
        if CONTROL:
            ana.do("unshare", ana.folder / "report")
        rig.expect(ana.do("compact", ana.folder)[0]["versions_dropped"], "setting up: nothing was dropped")
        listed = ana.do("status")[0]["links"]
        status, _, text = ana.attempt("unshare", ana.folder / "report")
        time.sleep(10)
        held = max(sum(state.size for state in store.disk().values()) for store in world.stores)
        rig.expect(
            held < 1_000_000, f"status lists the links {listed}; `unshare` exits {status} ({text}); a store still holds {held} bytes"
        )
        rig.expect(opened(world, link) is None, "the link still opens")
    return "the link's copy is gone"
