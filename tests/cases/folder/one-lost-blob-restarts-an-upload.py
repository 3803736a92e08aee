"""A thin link loses the copies of one blob, and the whole upload of a 10 MB file begins again.

The stores refuse the fifth blob for 2 s, and serve everything else.

Right: only that blob is sent again. CONTROL=1 refuses none.
"""

import os

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import ABSENT, State, Store, World

SIZE = 10_000_000


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ana.do("sync")
        first_sent: dict[str, float] = {}

        def lose_fifth_blob(store: Store) -> None:
            apply = store.apply

            def lossy(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
                if method == "PUT" and len(body) > 200_000:
                    since = first_sent.setdefault(name, world.now())
                    if list(first_sent).index(name) == 4 and world.now() < since + 2 and not CONTROL:
                        return 400, ABSENT
                return apply(who, method, name, body)

            store.apply = lossy

        for store in world.stores:
            lose_fifth_blob(store)
        data = os.urandom(SIZE)
        put(ana, "interview.ogg", data)
        ana.do("sync", timeout=120)
        assert len(first_sent) > 4, f"the file has only {len(first_sent)} blobs"
        sizes = {request.name: request.size for request in world.requests if request.method == "PUT" and request.status == 204}
        stored = sum(sizes.get(name, 0) for name in first_sent)
        ben.do("sync")
        rig.expect(tree(ben) == {"interview.ogg": data}, "the file does not arrive")
        figure = f"{len(first_sent)} blobs of {stored / 1e6:.1f} MB were put for a file of 10 MB"
        rig.expect(stored < 1.2 * SIZE, figure)
        return figure
