"""Half a file from a killed restore is held. A colleague renames its folder, and the half replaces his version for everyone.

Nobody says `deletions --confirm`, and `sync` exits 0. With OWN=1 the user renames the folder herself.

Right: such a file is "held until you decide" (docs/guide/folders.md). CONTROL=1 renames nothing.
"""

import os
import shutil

import rig
from disks import run
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

FINISHED = b"the finished report\n"


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ben, "drafts/report.txt", b"the first draft\n")
        settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        put(ben, "drafts/report.txt", FINISHED)
        settle(ben, ana)

        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.do("sync")
        put(ana, "drafts/report.txt", b"the firs")
        statuses = [ana.attempt("sync", timeout=20)[0]]
        if not CONTROL:
            mover = ana if os.environ.get("OWN") else ben
            (mover.folder / "drafts").rename(mover.folder / "final")
        ben.do("sync")
        statuses += [ana.attempt("sync", timeout=20)[0] for _ in range(2)]
        ben.do("sync")
        figure = f"her `sync` exits {statuses}, and ben has {tree(ben)}"
        rig.expect(list(tree(ben).values()) == [FINISHED], figure)
        return figure
