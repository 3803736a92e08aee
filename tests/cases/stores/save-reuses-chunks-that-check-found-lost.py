"""A new version is called saved although it is made of chunks that `check` on the same device has just found lost.

The space's only store has lost a file's content, and `check` names the file. Its user adds a line and runs `sync`.
What `check` found was kept only in that process's memory, so the save uploads the last chunk alone. `sync` exits 0 and
`status` says that all is saved, yet nobody can fetch the new version. Exits 0 if the colleague gets it, or the author is
told that it is not saved. CONTROL=1 keeps `cranny run` going, so that one process does both.
"""

import os
import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        store = world.stores[0]
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        data = os.urandom(3_000_000)
        put(ana, "archive.bin", data)
        ana.do("sync")
        if CONTROL:
            ana.start()
        time.sleep(2)
        store.heal({name: it for name, it in store.disk().items() if it.size < 100_000})
        rig.expect(ana.attempt("check", ana.folder)[0] == 1, "the set-up failed: check sees no loss")
        with open(ana.folder / "archive.bin", "ab") as file:
            file.write(b"one more line")
        saved = ana.attempt("sync")[0]
        status = ana.do("status")[0]
        is_clear = saved == 0 and status["state"] == "in-sync" and not status["warnings"]
        fetched = ben.attempt("sync")[0]
        figure = f"ana's sync and status are clear: {is_clear}; ben's sync exits {fetched} with {sorted(tree(ben))}"
        rig.expect(not is_clear or tree(ben) == tree(ana), figure)
        return figure


rig.bar(check)
