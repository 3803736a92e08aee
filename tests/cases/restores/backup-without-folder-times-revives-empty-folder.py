"""Ana removes an empty folder. After the history period, Ben's folder comes back from before that, with only its files' times.

The folder looks like one that he has made since, and returns for everyone.

Right: a restored folder publishes nothing old.
CONTROL=1: the copy keeps the folders' times too.
"""

import shutil

import rig
from disks import run
from folders import found, join, outlive_history, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        (ana.folder / "drafts").mkdir()
        settle(ana, ben)
        backup = ben.backup("old")
        (ana.folder / "drafts").rmdir()
        outlive_history(ana, ben)
        shutil.rmtree(ben.folder)
        run("cp", "-a", backup / "folder", ben.folder)
        if not CONTROL:
            run("touch", ben.folder / "drafts")
        ben.attempt("sync")
        ana.do("sync")
        rig.expect("drafts" not in ana.names(), "the folder that Ana removed is back in hers")
        return "it stays removed"
