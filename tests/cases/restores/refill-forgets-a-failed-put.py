"""A refill that could not put some copies marks the store as whole, and nobody tries again.

A store of three gets a new disk, which has no room for documents at first (507). The running admin's refill fails to put
them, and puts the marker all the same. Once there is room nothing is copied, and `status` says `SAFE` with no warning.

Right: the store is refilled, or `status` warns (docs/design/protocol.md, Repair). CONTROL=1 has room from the start.
"""

import time

from copies import LARGE, await_refill, save_photos
from folders import found
from rig import CONTROL, bar, expect, wait_until
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        files = save_photos(ana, 4)
        apply, refused = store.apply, []

        def cramped(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if len(body) <= LARGE:
                return apply(who, method, name, body)
            refused.append(name)
            return 507, ABSENT

        store.heal({})
        if not CONTROL:
            store.apply = cramped
        ana.start()
        if not CONTROL:
            wait_until(lambda: refused, 60, "set-up: the refill")
            time.sleep(15)
            store.apply = apply
        held = await_refill(store, len(files), 45)
        status = ana.do("status")[0]
        figure = f"the store holds {held} of {len(files)} files; status is {status['state']}, and warns of {status['warnings']}"
        expect(held == len(files) or status["warnings"], figure)
        return figure
