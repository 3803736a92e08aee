"""A colleague's move into an evicted folder removes the only copy of a file that `check` has found lost.

Ben does not keep `archive`. Ana moves a file there, and keeps no copy. The stores lose its content, and ben's `check`
names it as damaged while he still holds it under its old name. His next `sync` removes that copy without reading it
back or storing it again.

Right: no local copy is given up for content that is known to be lost. CONTROL=1 has ana move it to a folder that he keeps.
"""

import os

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, interview = found(world, "ana", world.stores), os.urandom(300_000)
        for path in ("archive/old.txt", "desk/notes.txt", "kept/notes.txt"):
            put(ana, path, path.encode())
        ana.do("sync")
        put(ana, "desk/interview.bin", interview)
        ben = join(world, ana, "ben")
        settle(ana, ben)
        ben.do("evict", ben.folder / "archive")
        (ana.folder / "desk/interview.bin").rename(ana.folder / ("kept" if CONTROL else "archive") / "interview.bin")
        ana.do("sync")
        ana.do("evict", ana.folder)
        for store in world.stores:
            store.heal({name: state for name, state in store.disk().items() if state.size < 100_000})
        assert ben.attempt("check", ben.folder)[1][-1]["damaged"] and interview in tree(ben).values()
        status = ben.attempt("sync")[0]
        is_stored = any(state.size > 100_000 for store in world.stores for state in store.disk().values())
        rig.expect(is_stored or interview in tree(ben).values(), f"`sync` exits {status}, and the file is on no device and in no store")
        return "the file is kept"
