"""After a change of store, `travel` takes a device that has left for a way back in, and the last admin leaves too.

Two admins move their space to a new store as documented, and declare the old one destroyed. One of them travels. When
the other then travels, the command must refuse, since only the kit could let it back in. But the first device's
earliest pickup was on the destroyed store, which cannot say that it is gone, so that device counts as still there.
Exits 0 if the second `travel` refuses. CONTROL=1 changes no store.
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
        ben = join(world, ana, "ben", invite=["--admin"])
        if not CONTROL:
            ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
            ana.do("store", "remove", ana.folder, old.url)
            ana.do("sync")
            ben.do("sync")
            old.fail("reset")
            ana.do("store", "destroyed", ana.folder, old.url)
        ben.do("signpost", ben.folder)
        ana.do("signpost", ana.folder)
        ben.do("travel")
        status, _, text = ana.attempt("travel")
        figure = f"with no other device left, travel exits {status}, and the folder is there: {ana.folder.exists()}. {text[:90]}"
        rig.expect(status != 0 and tree(ana) == {"story.txt": b"a story"}, figure)
        return figure


rig.bar(check)
