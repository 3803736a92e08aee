"""A second `travel` finishes a folder that the first has left, but `--delete-unsynced` does not reach later work there.

The first leaves a swap file, and exits 1. The user then keeps notes in that folder. Exits 0 if the second neither deletes
them nor says that all is clear, and the third has nothing to do once the user has kept the folder with `forget`.
CONTROL=1 writes no notes, and the second removes the folder.
"""

import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ben = join(world, found(world, "ana", world.stores), "ben")
        put(ben, ".story.txt.swp", b"a story")
        rig.expect(ben.attempt("travel")[0] == 1, "set-up: the first journey leaves nothing")
        if CONTROL:
            ben.do("travel", ben.folder, "--delete-unsynced")
            rig.expect(not ben.folder.exists(), "the folder is still there")
            return "the folder is gone"
        time.sleep(0.1)
        put(ben, "notes.txt", b"the only copy")
        status = ben.attempt("travel", "--delete-unsynced")[0]
        rig.expect(status == 1 and "notes.txt" in tree(ben), f"the second exits {status}, and leaves {sorted(tree(ben))}")
        ben.do("forget", ben.folder)
        ben.do("travel", "--delete-unsynced", "--force")
        rig.expect("notes.txt" in tree(ben), "a folder that was kept has been emptied")
        return "the notes stay"


rig.bar(check)
