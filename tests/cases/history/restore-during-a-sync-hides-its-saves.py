"""The only store says 503 while it goes back to a backup, and all that a `sync` saves afterwards stays unseen.

The backup lacks the entry that reserved the upload. The file and its manifest are acknowledged after the restore, beyond that gap,
where no reader looks. Ben is told `SAFE`, and shuts his laptop.

Right: a saved write reaches every device within 30 s (the brief). CONTROL=1 brings the store back with its own disk.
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
        # A `sync` that a slow machine holds up for some seconds reads its entries back, so there are several.
        for name in ("a.jpg", "b.jpg", "c.jpg"):
            photo, backups = random.randbytes(2 * LARGE), [{it: list(states) for it, states in store.states.items()}]

            def watch(who: str, method: str, _: str, body: bytes, backups: list[dict[str, list[State]]] = backups) -> int:
                if len(body) < LARGE or not backups:
                    return 0
                backup = backups.pop()
                store.states = store.states if CONTROL else backup
                return 1

            store.retry_after = watch
            put(ben, name, photo)
            state, deadline = ben.do("sync")[-1].get("state"), time.monotonic() + 31
            while tree(ana).get(name) != photo and time.monotonic() < deadline:
                ana.do("sync")
                time.sleep(2)
            expect(tree(ana).get(name) == photo, f"ben is {state}, but after 30 s ana's `sync` exits 0 without the file")
        return "the photos arrive"
