"""The only store goes down between a file's content and its manifest, and comes back with a backup. The file is called saved.

The manifest is put again after the outage, and nothing asks for the content that was acknowledged before it.

Right: a saved write reaches every device (the brief). CONTROL=1 brings the store back with its own disk.
"""

import random
import time

from copies import LARGE
from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben = join(world, ana, "ben")
        settle(ana, ben)
        photo, backup, steps = random.randbytes(3 * LARGE), store.disk(), list[str]()

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "PUT" and len(body) > LARGE and not steps:
                steps.append("content")
            elif method == "PUT" and len(body) < LARGE and steps == ["content"]:
                steps.append("manifest")
                store.fault = "reset"
            return 0

        store.retry_after = watch
        put(ben, "photo.jpg", photo)
        saving = thread(lambda: ben.do("sync", timeout=120))
        wait_until(lambda: store.fault, 60, "set-up: the save was not caught")
        time.sleep(8)
        store.heal(None if CONTROL else backup)
        saving.join()
        state = ben.do("sync")[-1].get("state")
        status, _, text = ana.attempt("sync", timeout=30)
        expect(tree(ana) == {"photo.jpg": photo}, f"ben is {state}, but ana's `sync` exits {status}: {' '.join(text.split())[:120]}")
        return "the photo arrives"
