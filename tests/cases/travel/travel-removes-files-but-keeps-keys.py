"""`travel` removes the files, and only then finds that it cannot destroy the device's keys.

A home store was removed and switched off, and is not yet declared destroyed. Every store in use answers. `travel` must
remove nothing while too few stores answer to destroy the keys, but it asks only about the present pickup. It empties
the folder, fails on an earlier pickup, and leaves the space "half removed": no sync, and keys that still open
everything, until an admin acts. Exits 0 if it finishes, or leaves the files. CONTROL=1 keeps the old store running.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana = found(world, "ana", [old])
        put(ana, "story.txt", b"a story")
        ben = join(world, ana, "ben")
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        ana.do("sync")
        ben.do("sync")
        if not CONTROL:
            old.fail("reset")
        ben.do("sync")
        status, _, text = ben.attempt("travel", timeout=30)
        left = tree(ben) if ben.folder.exists() else {}
        figure = f"travel exits {status}, and leaves {sorted(left)}: {text[:200]}"
        rig.expect(status == 0 or left == {"story.txt": b"a story"}, figure)
        return figure


rig.bar(check)
