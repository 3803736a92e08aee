"""`sync` exits 0 and leaves a file at its old version, if it has a second name that the same pass replaces or removes.

Right: `sync` fetches both, or exits 75.
CONTROL=1: the two are separate files.
"""

import os
import shutil

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for desk in range(8):
            ben.write(f"{desk}/a", b"old")
            for name in "bcd":
                (shutil.copy if CONTROL else os.link)(ben.folder / f"{desk}/a", ben.folder / f"{desk}/{name}")
        world.settle(ben, ana)
        for name in ana.tree():
            ana.write(name, b"new " + name.encode())
        ana.do("sync")
        status, _ = ben.attempt("sync")
        stale = [name for name, data in ben.tree().items() if data == b"old"]
        figure = f"`sync` exits {status} and leaves {len(stale)} of 32 files old"
        rig.expect(status or not stale, figure)
        return figure
