"""One of two lenders is switched off while it vaults a recording. The keys change, and the other vaults that file under the new ones.

Right: the stores end up holding the file once. What the first lender had put stays for good.
With CONTROL=1 the first lender never begins.
"""

import os
import threading

from folders import found, join, put, stop
from rig import CONTROL, after, bar, expect, wait_until
from vaults import fetches, lend, stored
from world import World

SIZE = 10_000_000


@bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        put(ana, "interview", data := os.urandom(SIZE))
        ana.do("sync")
        for lender in (ana, ben):
            lend(world, lender, "1h")
        stop(ana)

        is_held = threading.Event()

        def hold_the_last_blob(who: str, method: str, name: str, body: bytes) -> int:
            if (who, method) != ("ana", "PUT") or not 300_000 < len(body) < 900_000:
                return 0
            is_held.set()
            return 1

        world.stores[0].retry_after = hold_the_last_blob
        lend(world, ana)
        if not CONTROL:
            ana.command("sync")
            wait_until(lambda: is_held.is_set() and stored(world) > 1.6 * SIZE, 90, "setting up: the first lender does not begin")
            ana.kill()
        world.stores[0].retry_after = lambda *_: 0
        join(world, ben, "cy", [], ["--names-only"])
        ben.do("role", ben.folder, "cy", "read-only")  # any change of keys
        ben.do("sync", timeout=120)
        expect(ben.do("status")[0]["vaulted_bytes"] >= SIZE, "setting up: the second lender does not vault")
        for lender in (ana, ben):
            lender.start()

        wait_until(lambda: after(1) and stored(world) < 1.2 * SIZE, 90, "the stores keep a second copy")
        expect(fetches(ben, "interview", data), "the file does not arrive")
        return f"the stores hold {stored(world)} bytes for a file of {SIZE}"
