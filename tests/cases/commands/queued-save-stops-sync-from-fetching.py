"""While a device has a record that the stores refuse, its `sync` fetches nothing.

The store answers every get, and refuses ben's puts with 503. Ben has edited a file, and one `sync` has queued its
record. Ana then saves a small file. Each later `sync` by ben gives up on the queued record before it looks at the
folder, so her file never arrives, and is not listed as waiting.

Right: a saved file is in the folder within 30 s. CONTROL=1 leaves out ben's edit.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import ABSENT, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        settle(ana, ben)
        store = world.stores[0]
        apply = store.apply
        store.apply = lambda who, method, name, body: (503, ABSENT) if (who, method) == ("ben", "PUT") else apply(who, method, name, body)
        if not CONTROL:
            put(ben, "mine.txt", b"this cannot be saved yet")
            assert ben.attempt("sync", timeout=8)[0] == rig.NOT_FINISHED
        put(ana, "news.txt", b"saved")
        ana.do("sync")
        status, lines, _ = ben.attempt("sync", timeout=35)
        rig.expect("news.txt" in tree(ben), f"`sync` exits {status} after 35 s without ana's file; waiting: {lines[-1].get('waiting')}")
        return "the file arrives"
