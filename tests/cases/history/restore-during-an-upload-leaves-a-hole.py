"""The only store goes back to a backup while a large file is on its way up, and the file is called saved without those parts.

The server is down for some seconds, which the upload sits out. The backup is from before the upload, or from its middle.

Right: a saved write reaches every device (the brief). CONTROL=1 brings the store back with its own disk.
"""

import random
import time

from copies import blobs
from folders import found, join, put, tree
from rig import CONTROL, bar, expect
from world import World, thread


def play(backed_up: int) -> None:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        film, backup, names = random.randbytes(160 << 20), store.disk(), set[str]()

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "PUT" and len(body) > 1 << 20 and name not in names:
                names.add(name)
                if len(names) == backed_up + 1:
                    backup.update({name: states[-1] for name, states in store.states.items() if states[-1].value is not None})
                if len(names) == 14:
                    store.fault = "reset"
            return 0

        store.retry_after = watch
        put(ben, "film.mp4", film)
        saving = thread(lambda: ben.do("sync", timeout=120))
        while store.fault is None and saving.is_alive():
            time.sleep(0.1)
        expect(store.fault and len(blobs(store)) > backed_up, "set-up: the upload was not caught")
        time.sleep(1)
        store.heal(None if CONTROL else backup)
        saving.join()
        state = ben.do("sync")[-1].get("state")
        status, _, text = ana.attempt("sync", timeout=30)
        expect(tree(ana) == {"film.mp4": film}, f"ben is {state}, but ana's `sync` exits {status}: {text[:120]}")


@bar
def check() -> str:
    play(0)
    play(6)
    return "the film arrives"
