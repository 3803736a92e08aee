"""`restore` overwrites the only copy of a file that `check` has just found lost in the stores.

The stores lose the content of a file's present version. `check` names it as damaged, on the one device that holds it.
Its user tries the version before, with `restore`, which exits 0 and replaces the good local file without storing it
again. That restore cannot be taken back: the bytes are nowhere.

Right: every command that removes local bytes first sees that they can be had again, and a restore can be taken back.
CONTROL=1 runs `sync` before the restore, which puts the content back.
"""

import os

import rig
from folders import found, put, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, final = found(world, "ana", world.stores), os.urandom(300_000)
        for content in (b"a first draft", final):
            put(ana, "report.bin", content)
            ana.do("sync")
        for store in world.stores:
            store.heal({name: state for name, state in store.disk().items() if state.size < 100_000})
        assert ana.attempt("check", ana.folder)[1][-1]["damaged"] == ["report.bin"]
        file = ana.folder / "report.bin"
        newest, oldest = (line["version"] for line in ana.do("history", file))
        if CONTROL:
            ana.do("sync")
        ana.attempt("restore", file, "--version", oldest)
        _, _, text = ana.attempt("restore", file, "--version", newest)
        rig.expect(final in tree(ana).values(), f"the last copy is gone, and taking the restore back says: {text[-200:]}")
        return "the restore can be taken back"
