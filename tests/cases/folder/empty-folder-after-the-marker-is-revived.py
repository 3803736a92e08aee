"""Ana removes an empty folder. A backup from before that is copied over Ben's folder, and he syncs when only `.cranny` has come.

The empty folder comes next, with its old time. It is saved as new, and returns for everyone.

Right: a restored folder publishes nothing old. A folder that Ben then makes under that name is saved.
CONTROL=1: he syncs only once all has come.
"""

import shutil

import rig
from disks import run
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        (ana.folder / "drafts").mkdir()
        settle(ana, ben)
        backup = ben.backup("old") / "folder"
        (ana.folder / "drafts").rmdir()
        settle(ana, ben)
        shutil.rmtree(ben.folder)
        ben.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ben.folder)
        if not CONTROL:
            ben.do("sync")
        run("cp", "-a", backup / "drafts", ben.folder)
        if not CONTROL:
            rig.expect(ben.attempt("sync")[0] == rig.NOT_FINISHED, "the old folder is not held")
            ben.do("deletions", ben.folder, "--undo")
        settle(ben, ana)
        rig.expect(ana.names() == [], "the folder that Ana removed is back in hers")
        (ben.folder / "drafts").mkdir()
        settle(ben, ana)
        rig.expect(ana.names() == ["drafts"], "the folder that Ben has made is not saved")
        return "it stays removed until Ben makes it"
