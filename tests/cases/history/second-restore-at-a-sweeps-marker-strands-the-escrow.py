"""The only store goes back to a backup from before a revocation. It does so once more just as the admin's sweep deletes the old marker,
and that run is killed. The store then has no marker and no newest commit, as if others had emptied the admin's epoch.

Right: the admin finishes the sweep, can save, and every photo can be fetched. CONTROL=1 leaves out the second restore.
"""

import math

from copies import blobs, save_photos
from folders import found, join, put, tree
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee = join(world, ana, "dee")
        photos = save_photos(ana, 6)
        ana.do("evict", ana.folder)
        old, backup = blobs(store), store.disk()
        expect(ana.revoke(dee, timeout=60)[0] == 0, "setting up: the revocation is not done")
        # A move deletes the marker and the bell last.
        last = list(dict.fromkeys(it.name for it in world.requests if it.method == "DELETE" and it.name in backup))[-2:]
        store.heal(backup)
        reached: list[str] = []

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in last and not reached and all(store.states[it][-1].value is None for it in old):
                reached.append(name)
                world.cut[who] = "reset"
                if not CONTROL:
                    store.states = {name: [state._replace(since=-math.inf)] for name, state in backup.items()}
            return 0

        store.retry_after = watch
        thread(ana.attempt, "store", "restored", ana.folder, store.url)
        wait_until(lambda: reached, 60, "setting up: the sweep deletes no marker")
        ana.kill()
        ana.reconnect()
        put(ana, "note", b"later work")
        status, _, text = ana.attempt("sync", timeout=90)
        expect(status == 0, f"`sync` exits {status}: {text[:200]}")
        ana.attempt("follow", ana.folder, timeout=30)
        expect(tree(ana) == photos | {"note": b"later work"}, f"{len(tree(ana)) - 1} of {len(photos)} photos can be fetched")
        return "the sweep ends, and nothing is lost"
