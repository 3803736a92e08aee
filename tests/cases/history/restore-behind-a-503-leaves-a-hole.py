"""The only store says 503 while it goes back to a backup, and a large upload is called saved without its first parts.

The store client repeats such puts by itself, so the upload never learns of the outage and asks for none of its blobs.

Right: a saved write reaches every device (the brief). CONTROL=1 brings the store back with its own disk.
"""

import random
import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        film, backup, names, is_back = random.randbytes(160 << 20), store.disk(), set[str](), list[bool]()

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "PUT" and len(body) > 1 << 20:
                names.add(name)
            return 3 if len(names) >= 14 and not is_back else 0

        store.retry_after = watch
        put(ben, "film.mp4", film)
        saving = thread(lambda: ben.do("sync", timeout=120))
        wait_until(lambda: len(names) >= 14, 100, "set-up: the upload was not caught")
        time.sleep(1)
        store.heal(None if CONTROL else backup)
        is_back.append(True)
        saving.join()
        state = ben.do("sync")[-1].get("state")
        status, _, text = ana.attempt("sync", timeout=30)
        expect(tree(ana) == {"film.mp4": film}, f"ben is {state}, but ana's `sync` exits {status}: {' '.join(text.split())[:120]}")
        return "the film arrives"
