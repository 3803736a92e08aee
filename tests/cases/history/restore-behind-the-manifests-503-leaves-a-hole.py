"""The only store says 503 to a manifest while it goes back to a backup, and the file is called saved without its content.

The store client repeats that put by itself, and only the puts of blobs look at how often it had to.

Right: a saved write reaches every device (the brief). CONTROL=1 brings the store back with its own disk.
"""

import random
import time

from copies import LARGE
from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import State, World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        # A save that a slow machine holds up for 5 s has its content checked, so there are several.
        for name in ("a.jpg", "b.jpg", "c.jpg"):
            photo, sizes, backup = random.randbytes(2 * LARGE), list[int](), {it: list(states) for it, states in store.states.items()}

            def watch(who: str, method: str, _: str, body: bytes, sizes: list[int] = sizes, backup: dict[str, list[State]] = backup) -> int:
                sizes += [len(body)] * (method == "PUT")
                if method != "PUT" or len(sizes) < 2 or sizes[-2] < LARGE:
                    return 0
                store.states = store.states if CONTROL else backup
                return 1

            store.retry_after = watch
            put(ben, name, photo)
            ben.do("sync")
            time.sleep(6)
            state = ben.do("sync")[-1].get("state")
            status, _, text = ana.attempt("sync", timeout=30)
            expect(tree(ana).get(name) == photo, f"ben is {state}, but ana's `sync` exits {status}: {' '.join(text.split())[:120]}")
        return "the photos arrive"
