"""One of three stores is two thirds full of small files, and the others have ample room. An admin runs `lender on`, and later revokes a laptop.

Right: `done` comes. Two stores take each blob, so the lender meets no shortage, and fills the third to its last kilobyte.
Neither the sweep that would free half of it nor the revocation's move can then begin.
With CONTROL=1 nobody lends, and the revocation moves the same bytes in the same room.
"""

import math
import os
import time

from faults import fill
from folders import found, join, put
from rig import CONTROL, bar, expect
from vaults import lend
from world import ABSENT, State, Store, World

SIZE = 70_000


def fill_after(store: Store, blobs: int) -> None:
    """Gives a store the quota of which so many more blobs leave a kilobyte."""
    apply, quota = store.apply, math.inf

    def limited(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        nonlocal blobs, quota
        used = len(body) + sum(states[-1].size for other, states in store.states.items() if other != name)
        blobs -= len(body) > SIZE
        if blobs == 0:
            quota = min(quota, used + 1000)
        return (507, ABSENT) if method == "PUT" and used > quota else apply(who, method, name, body)

    store.apply = limited


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        for number in range(60):
            put(ana, f"note{number}", os.urandom(SIZE))
            ana.do("sync")
        if CONTROL:
            fill(world.stores[0], room=30 * SIZE)
        else:
            fill_after(world.stores[0], 30)
            time.sleep(3)  # until all are old enough
            lend(world, ana)
            time.sleep(20)

        status, _, text = ana.revoke(laptop, timeout=60)
        expect(status == 0, f"`revoke` exits {status}: {text[:200]}")
        return "it is done"
