"""`store remove` onto one store never ends if the store that leaves fails a request now and then.

Of every 500 requests to that store, one gets HTTP 500, and so does its one repeat. The store holds about 600 objects. Each failure has the
admin delete and read back all of them again, so no pass is ever whole. A revocation's `done` waits behind that.

Right: a move keeps what it has finished, as it does when two stores stay. CONTROL=1 fails no request.
"""

import itertools

from folders import found, put, stop
from rig import CONTROL, bar, expect
from world import ABSENT, State, World

NOTES, PERIOD = 300, 500


@bar
def check() -> str:
    with World(2) as world:
        ana, leaves = found(world, "ana", world.stores), world.stores[0]
        ana.start()
        for number in range(NOTES):
            put(ana, f"note-{number}", b"note %d" % number)
            ana.do("sync")
        stop(ana)
        apply, count, failed = leaves.apply, itertools.count(1), set[tuple[str, str]]()

        def flaky(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if (method, name) in failed:
                failed.remove((method, name))
            elif next(count) % PERIOD or CONTROL:
                return apply(who, method, name, body)
            else:
                failed.add((method, name))
            return 500, ABSENT

        objects, leaves.apply = len(leaves.disk()), flaky
        status = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=90)[0]
        deletions = sum(request.store == leaves.index and request.method == "DELETE" for request in list(world.requests))
        figure = f"`store remove` exits {status}, after {deletions} deletions on a store of {objects} objects"
        expect(status == 0, figure)
        return figure
