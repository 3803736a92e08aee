"""A home that is restored from a backup deletes, for everyone, the files that were evicted since.

`evict` removes local copies and "deletes nothing for others". The restored database still lists them as present, and
nothing in the folder says that they were evicted, so the next sync publishes their deletion. No user removed a file.
Exits 0 if the colleague keeps the files. CONTROL=1 takes the backup after the eviction.
"""

import shutil

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        for number in range(12):
            put(ana, f"archive/{number}.txt", b"record %d" % number)
        put(ana, "today.txt", b"today")
        ana.do("sync")
        saved = tree(ana)
        ben = join(world, ana, "ben")
        ben.do("sync")
        if CONTROL:
            ben.do("evict", ben.folder / "archive")
        shutil.copytree(ben.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        if not CONTROL:
            ben.do("evict", ben.folder / "archive")
        shutil.rmtree(ben.home)
        shutil.copytree(world.root / "backup", ben.home)
        status = ben.attempt("sync")[0]
        ana.do("sync")
        figure = f"ben's sync exits {status}; ana has {len(tree(ana))} of {len(saved)} files"
        rig.expect(tree(ana) == saved, figure)
        return figure


rig.bar(check)
