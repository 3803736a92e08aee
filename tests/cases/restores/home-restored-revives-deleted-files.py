"""A home that is restored from a backup brings back, for everyone, files that a colleague has deleted or renamed.

The folder is left as it is. It holds untouched copies of versions that arrived after the backup, and that the space
has since deleted or moved. The restored device takes them for new files and saves them. Nobody on that device touches
a file. Joining again on the same folder revives nothing. Exits 0 if the colleague's folder stays as she left it.
CONTROL=1 does not restore the home.
"""

import os
import shutil

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "draft.txt", b"a draft")
        ana.do("sync")
        ben = join(world, ana, "ben")
        ben.do("sync")
        shutil.copytree(ben.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        put(ana, "source-names.txt", b"to be deleted")
        os.rename(ana.folder / "draft.txt", ana.folder / "review.txt")
        ana.do("sync")
        ben.do("sync")
        (ana.folder / "source-names.txt").unlink()
        os.rename(ana.folder / "review.txt", ana.folder / "final.txt")
        ana.do("sync")
        saved = tree(ana)
        if not CONTROL:
            shutil.rmtree(ben.home)
            shutil.copytree(world.root / "backup", ben.home)
        ben.attempt("sync")
        ana.do("sync")
        figure = f"ana had {sorted(saved)}, and has {sorted(tree(ana))}"
        rig.expect(tree(ana) == saved, figure)
        return figure


rig.bar(check)
