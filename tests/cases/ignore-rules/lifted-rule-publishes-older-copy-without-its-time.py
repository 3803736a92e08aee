"""Ben ignores a folder, and Ana deletes a file in it. A restore without times gives him an older version of that, and he lifts the rule.

That copy is saved as new, so the file is back for everyone.

Right: an untouched copy of a deleted file is removed, if need be after a question.
CONTROL=1: the restore keeps the times.
"""

import shutil

import rig
from disks import run
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "desk/source.odt", b"first")
        settle(ana, ben)
        backup = ben.backup("old")
        put(ana, "desk/source.odt", b"second")
        settle(ana, ben)
        put(ben, ".crannyignore", b"/desk\n")
        rig.after(3)  # Times that are closer count as the same.
        ben.do("sync")
        (ana.folder / "desk/source.odt").unlink()
        settle(ana, ben)
        shutil.rmtree(ben.folder)
        run("cp", "-a" if CONTROL else "-r", backup / "folder", ben.folder)
        ben.do("sync")
        (ben.folder / ".crannyignore").unlink()
        if not CONTROL:
            rig.expect(ben.attempt("sync")[0] == rig.NOT_FINISHED, "the old copy is not held")
            ben.do("deletions", ben.folder, "--undo")
        settle(ben, ana)
        rig.expect("desk/source.odt" not in tree(ana), "the file that Ana deleted is back in her folder")
        return "it stays deleted"
