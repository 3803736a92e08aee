"""A device fetches from a folder that it evicted, if a colleague renames it and adds a file before their next sync.

The folder holds only large files, which are saved after small ones.

Right: "These choices follow a folder that is renamed."
CONTROL=1: the colleague syncs between the rename and the new file.
"""

import os

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in "ab":
            ana.write(f"film/{name}.mov", os.urandom(5 << 20))
        world.settle(ana, ben)
        ben.do("evict", ben.folder / "film")
        (ana.folder / "film").rename(ana.folder / "old-film")
        if CONTROL:
            ana.do("sync")
        ana.write("old-film/names.txt", b"who is in it")
        ana.do("sync")
        ben.do("sync")
        rig.expect(not ben.tree(), f"Ben has fetched {list(ben.tree())}")
        return "the folder stays out"
