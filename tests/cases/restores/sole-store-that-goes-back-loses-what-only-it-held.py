"""Ana saves a report on her only store, and evicts it. The store then goes back to a backup from before that.

Right: she can fetch the report again. CONTROL=1 restores nothing.
"""

import os

from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        ana.do("sync")
        backup, file = store.disk(), ana.folder / "report"
        put(ana, "report", report := os.urandom(1_000_000))
        ana.do("sync")
        ana.do("evict", file)
        store.heal(None if CONTROL else backup)
        ana.attempt("sync", timeout=15)
        status, _, text = ana.attempt("get", file, timeout=15)
        expect(file.exists() and file.read_bytes() == report, f"the saved report is gone, and `get` exits {status}: {text[-200:]}")
        return "the report is back"
