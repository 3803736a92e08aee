"""`restore --at` exits 0 without a file that was there, because its history has been freed.

Right: it says that the folder could not be restored whole, and exits 1.
CONTROL=1: nothing is compacted, and the file comes back.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana", "--history", "1s")
        ana.write("desk/kept.txt", b"kept\n")
        ana.write("desk/gone.txt", b"gone\n")
        ana.do("sync")
        moment = int(time.time()) + 1
        time.sleep(3)
        (ana.folder / "desk/gone.txt").unlink()
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            ana.do("compact", ana.folder)
        status, _ = ana.attempt("restore", ana.folder / "desk", "--at", moment)
        figure = f"`restore` exits {status}, and leaves {sorted(ana.tree())}"
        rig.expect(status == (0 if "desk/gone.txt" in ana.tree() else 1), figure)
        return figure
