"""A `recover` that is stopped leaves an admin that no disk can open, and `travel` counts on it.

`recover` has the new admin admitted, waits out a drain, and only then writes its keys to disk. Stopped in between, here
by `--timeout`, it says that nothing is lost, and the new computer is in no space. But the space lists it as an admin
whose keys are in the stores. So the only real device may `travel` without `--force`, although nothing could let it back
in. Exits 0 if `travel` refuses, or the other computer can sync the space. CONTROL=1 tries no recovery.
"""

import rig
from folders import found, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        new = world.device("new")
        if not CONTROL:
            (new.root / "kit").write_text(world.kit)
            new.attempt("recover", "--kit-file", new.root / "kit", new.folder, timeout=3)
        new.attempt("sync", timeout=30)
        ana.do("sync")
        admins = [line["device"] for line in ana.do("devices") if line["role"] == "admin"]
        status = ana.attempt("travel")[0]
        figure = f"admins: {admins}; the other computer has {sorted(tree(new))}; travel exits {status}"
        rig.expect(status != 0 or tree(new) == {"story.txt": b"a story"}, figure)
        return figure


rig.bar(check)
