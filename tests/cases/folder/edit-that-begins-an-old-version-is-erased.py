"""For a day after a folder is copied or restored, an edit that happens to begin an older version is erased without a word.

The user moves the folder to another disk, which copies it. Then she goes back to the first sentence of an earlier draft. `sync` says
SAFE and puts the space's version in its place. Her text is in no folder, conflict copy or history.

Right: a local file is replaced only if the space has held those exact bytes. CONTROL=1 leaves the folder where it is.
"""

import shutil
import time

import rig
from disks import run
from folders import found, put, tree
from rig import CONTROL
from world import World

EDIT = b"Dear Sir, we accept the offer."


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        for draft in (EDIT + b" The price is too high, though.", b"Dear Sir, we decline."):
            put(ana, "letter.txt", draft)
            ana.do("sync")
        time.sleep(1)
        if not CONTROL:
            copy = world.root / "copy"
            run("cp", "-a", ana.folder, copy)
            shutil.rmtree(ana.folder)
            copy.rename(ana.folder)
        ana.do("sync")
        time.sleep(2)
        put(ana, "letter.txt", EDIT)
        statuses = [ana.attempt("sync", timeout=20)[0] for _ in range(2)]
        figure = f"`sync` exits {statuses}, and the folder holds {tree(ana)}"
        rig.expect(EDIT in tree(ana).values(), figure)
        return figure
