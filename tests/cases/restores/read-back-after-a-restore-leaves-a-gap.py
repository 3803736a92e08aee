"""The only store goes back to a backup, and a running device puts back its last save but not the one before. Nobody else sees either.

The restore comes just before Ben reads the last save back, a few seconds after he has read back the other.

Right: a saved write reaches every device within 30 s (the brief). CONTROL=1 leaves the store its own disk.
"""

import threading
import time

from folders import found, join, put, settle, tree
from rig import CONTROL, after, bar, expect, wait_until
from world import World

READ_BACK_AFTER = 3


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        backup = {name: list(states) for name, states in store.states.items()}
        files = {"first": b"one", "second": b"two"}
        ben.start()
        put(ben, "first", files["first"])
        ben.do("sync")
        time.sleep(2 * READ_BACK_AFTER)
        known, restored = set(store.disk()), threading.Event()
        put_at: dict[str, float] = {}

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            now = time.monotonic()
            if method == "PUT" and name not in known:
                put_at.setdefault(name, now)
            elif method == "GET" and now >= put_at.get(name, now) + READ_BACK_AFTER and not restored.is_set():
                store.states = store.states if CONTROL else backup
                restored.set()
            return 0

        store.retry_after = watch
        put(ben, "second", files["second"])
        expect(restored.wait(60), "setting up: the save was never read back")
        took = wait_until(lambda: after(2) and ana.attempt("sync") and tree(ana) == files, 30, "both of Ben's saves at Ana's")
        return f"both saves arrive within {took:.0f} s"
