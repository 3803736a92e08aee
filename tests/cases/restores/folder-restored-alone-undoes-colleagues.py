"""A folder that is restored from a backup, without the home, deletes and reverts colleagues' work for everyone.

docs/guide/devices.md says to leave the home out of backups, and docs/guide/folders.md that on a disk restored from a backup "later
work is fetched again, and nothing old is published". The restored folder has its `.cranny` marker, which holds nothing
that shows its age. So each file that arrived after the backup is published as deleted, and each older version as an
edit. Exits 0 if the colleague still has her newer files. CONTROL=1 restores the home with the folder.
"""

import shutil

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"first draft")
        ana.do("sync")
        ben = join(world, ana, "ben")
        ben.do("sync")
        parts = [ben.folder, ben.home] if CONTROL else [ben.folder]
        for part in parts:
            shutil.copytree(part, world.root / f"backup-{part.name}", ignore=shutil.ignore_patterns("socket"))
        put(ana, "story.txt", b"the final text")
        for number in range(15):
            put(ana, f"notes/{number}.txt", b"note %d" % number)
        ana.do("sync")
        ben.do("sync")
        saved = tree(ana)
        for part in parts:
            shutil.rmtree(part)
            shutil.copytree(world.root / f"backup-{part.name}", part)
        status = ben.attempt("sync")[0]
        ana.do("sync")
        now = tree(ana)
        figure = f"ben's sync exits {status}; ana has lost {len(saved.keys() - now.keys())} files; her story.txt is {now.get('story.txt')}"
        rig.expect(all(now.get(path) == data for path, data in saved.items()), figure)
        return figure


rig.bar(check)
