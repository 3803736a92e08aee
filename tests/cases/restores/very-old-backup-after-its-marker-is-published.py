"""Ana removes a file and an empty folder. After the history period, Ben's folder is restored, and he syncs when only `.cranny` has come.

Both come next, with their old times. No kept version explains them, so they return for everyone.

Right: a restored folder publishes nothing old.
CONTROL=1: he syncs only once all has come.
"""

import shutil

import rig
from disks import run
from folders import found, join, outlive_history, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        (ana.folder / "drafts").mkdir()
        put(ana, "withdrawn.txt", b"a false story")
        settle(ana, ben)
        backup = ben.backup("old")
        (ana.folder / "drafts").rmdir()
        (ana.folder / "withdrawn.txt").unlink()
        outlive_history(ana, ben)
        shutil.rmtree(ben.folder)
        ben.folder.mkdir()
        run("cp", "-a", backup / "folder/.cranny", ben.folder)
        if not CONTROL:
            ben.do("sync")
        run("cp", "-a", backup / "folder/drafts", backup / "folder/withdrawn.txt", ben.folder)
        ben.attempt("sync")
        ana.do("sync")
        rig.expect(ana.names() == ["clock"], f"Ana's folder holds {ana.names()}")
        return "they stay removed"
