"""Ana removes a file and an empty folder. After the history period, Ben's folder comes back from before that, without its times.

Both are saved as new, and return for everyone.

Right: a restored folder publishes nothing old. The file is shared once Ben saves it again.
CONTROL=1: the copy keeps the times.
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
        run("cp", "-a" if CONTROL else "-r", backup / "folder", ben.folder)
        ben.attempt("sync")
        ana.do("sync")
        rig.expect(ana.names() == ["clock"], f"Ana's folder holds {ana.names()}")
        put(ben, "withdrawn.txt", b"a true story")
        settle(ben, ana)
        rig.expect("withdrawn.txt" in ana.names(), "the file that Ben has saved again is not shared")
        return "they stay removed"
