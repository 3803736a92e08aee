"""`restore --at` says "Restored" and exits 0, while the file on the disk is still the damaged one.

A program has the file open for writing, so the restored version has to wait. Nothing says so.

Right: exit 0 means finished. `restore --version` and `sync` exit 75 here, and name the cause.
CONTROL=1: the program has closed the file.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        file = ana.folder / "desk/story.doc"
        ana.write("desk/story.doc", b"the good text\n")
        ana.do("sync")
        moment = int(time.time()) + 1
        time.sleep(3)
        ana.write("desk/story.doc", b"damaged\n")
        ana.do("sync")
        with file.open("r+b") as program:
            if CONTROL:
                program.close()
            status, lines = ana.attempt("restore", file.parent, "--at", moment)
        figure = f"`restore` exits {status} and says {lines}; the file holds {file.read_bytes()}"
        rig.expect(status != 0 or file.read_bytes() == b"the good text\n", figure)
        return figure
