"""`restore FILE --at` says that nothing was there, if the file has been renamed since.

Right: the file gets its content of that time, as `history` lists it, and keeps its name.
CONTROL=1: it is not renamed.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("draft.txt", b"first\n")
        ana.do("sync")
        moment = int(time.time()) + 1
        time.sleep(3)
        name = "draft.txt" if CONTROL else "final.txt"
        (ana.folder / "draft.txt").rename(ana.folder / name)
        ana.do("sync")
        ana.write(name, b"spoiled\n")
        status, _ = ana.attempt("restore", ana.folder / name, "--at", moment)
        figure = f"`restore` exits {status}, and leaves {ana.tree()}"
        rig.expect(status == 0 and ana.tree() == {name: b"first\n"}, figure)
        return figure
