"""Ben ignores a folder that he has synced. Ana deletes a file in it, and the history period passes.

Ben's home and folder are copied to a new disk, and he then lifts the rule. His untouched copy is saved as new, so the file is back for everyone.

Right: an untouched copy of a deleted file is removed or held back.
CONTROL=1 leaves the move to a new disk out.
"""

import shutil

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        for path in ("desk/source.odt", "desk/other.odt", "story.odt"):
            put(ana, path, b"first " + path.encode())
        settle(ana, ben)
        put(ben, ".crannyignore", b"/desk\n")
        rig.after(1)
        ben.do("sync")
        (ana.folder / "desk/source.odt").unlink()
        put(ana, "story.odt", b"second")
        settle(ana, ben)
        ben.do("compact", ben.folder)
        rig.wait_until(
            lambda: rig.after(3) and ana.do("compact", ana.folder) and len(ana.do("history", ana.folder / "story.odt")) == 1,
            90,
            "setting up: the old versions are not freed",
        )
        settle(ana, ben)
        if not CONTROL:
            copy = ben.backup("new-disk")
            shutil.rmtree(ben.root)
            copy.rename(ben.root)
        ben.do("sync")
        (ben.folder / ".crannyignore").unlink()
        rig.after(1)
        ben.attempt("sync")
        ana.do("sync")
        rig.expect("desk/source.odt" not in tree(ana), "the file that Ana deleted is back in her folder")
        return "it stays deleted"
