"""Ben ignores a folder that he has synced, and Ana deletes a file in it. His folder is restored without its times, and he then lifts the rule.

His untouched copy is saved as new, so the file is back for everyone.

Right: an untouched copy of a deleted file is removed, and one that he has changed is saved.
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
        for path in ("desk/source.odt", "desk/other.odt"):
            put(ana, path, b"first " + path.encode())
        settle(ana, ben)
        put(ben, ".crannyignore", b"/desk\n")
        rig.after(3)  # Times that are closer count as the same.
        ben.do("sync")
        (ana.folder / "desk/source.odt").unlink()
        settle(ana, ben)
        backup = ben.backup("old")
        shutil.rmtree(ben.folder)
        run("cp", "-a" if CONTROL else "-r", backup / "folder", ben.folder)
        ben.do("sync")
        put(ben, "desk/other.odt", b"later desk/other.odt")
        (ben.folder / ".crannyignore").unlink()
        settle(ben, ana)
        rig.expect("desk/source.odt" not in tree(ana), "the file that Ana deleted is back in her folder")
        rig.expect(b"later desk/other.odt" in tree(ana).values(), "Ben's edit is not saved")
        return "it stays deleted"
