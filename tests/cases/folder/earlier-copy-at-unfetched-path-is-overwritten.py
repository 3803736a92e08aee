"""A file that the user puts at an unfetched path is silently overwritten, if it is an earlier version.

Ben keeps no files. To go back to yesterday's `story.txt`, he copies it from a memory stick into the folder
with its time kept, as file managers do. `sync` exits 0, having replaced it with the version that he meant
to be rid of. Right: "If it writes at a path whose document it never fetched, both are kept as a conflict."
CONTROL=1 copies it without its time.
"""

import os
import shutil

import rig
from rig import CONTROL

GOOD = b"yesterday's good text\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        ana.write("story.txt", GOOD)
        os.utime(ana.folder / "story.txt", (1_700_000_000, 1_700_000_000))
        stick = shutil.copy2(ana.folder / "story.txt", world.root)
        world.settle(ana, ben)
        ana.write("story.txt", b"a botched edit\n")
        world.settle(ana, ben)

        (shutil.copy if CONTROL else shutil.copy2)(stick, ben.folder)
        status, _ = ben.attempt("sync")
        figure = f"`sync` exits {status}; ben has {ben.tree()}"
        rig.expect(GOOD in ben.tree().values(), figure)
        return figure


rig.bar(check)
