"""One of two lenders is switched off while it vaults a recording. The keys change, and the other vaults that file under the new ones.

Right: the stores end up holding the file once. What the first lender had put stays for good.
With CONTROL=1 the first lender never begins.
"""

import itertools
import os
import time

from folders import found, join, put, stop
from rig import CONTROL, after, bar, expect, wait_until
from vaults import fetches, lend, stored
from world import ABSENT, State, World

SIZE = 10_000_000


@bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        join(world, ana, "cy", [], ["--names-only"])
        put(ana, "interview", data := os.urandom(SIZE))
        ana.do("sync")
        for lender in (ana, ben):
            lend(world, lender, "1h")
        stop(ana)

        apply, blobs = world.stores[0].apply, itertools.count(1)

        def take_five_blobs(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            is_refused = (who, method) == ("ana", "PUT") and len(body) > 300_000 and next(blobs) > 5
            return (500, ABSENT) if is_refused else apply(who, method, name, body)

        world.stores[0].apply = take_five_blobs
        time.sleep(3)  # until the file is old enough
        lend(world, ana)
        if not CONTROL:
            ana.attempt("sync", timeout=20)
            expect(stored(world) > 1.3 * SIZE, f"setting up: the first lender does not begin: {stored(world)} bytes are stored")
        world.stores[0].apply = apply
        ben.do("role", ben.folder, "cy", "admin")  # any change of keys
        ben.do("sync", timeout=120)
        expect(ben.do("status")[0]["vaulted_bytes"] >= SIZE, "setting up: the second lender does not vault")
        for lender in (ana, ben):
            lender.start()

        wait_until(lambda: after(1) and stored(world) < 1.2 * SIZE, 90, "the stores keep a second copy")
        expect(fetches(ben, "interview", data), "the file does not arrive")
        return f"the stores hold {stored(world)} bytes for a file of {SIZE}"
