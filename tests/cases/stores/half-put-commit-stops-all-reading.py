"""A change of keys that reached one store of three stops every member from fetching anything.

An admin changes a role. Two of the three stores refuse puts from the commit on, as full ones do, so only the third
takes it. All three go on serving gets. A member finds that commit, must copy it to a second store before it may go on,
and cannot. So it gets no lease, and cannot fetch a file that was saved before, while those stores refuse puts.

Right: a full store excuses no delay of news. CONTROL=1 has all three stores refuse the commit.
"""

import time

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import ABSENT, State, Store, World

GRANT, GRANTS = range(1400, 1700), 4  # their size, and how many there are


def fill_at_commit(store: Store) -> list[int]:
    """Returns the sizes of the refused puts, as they come."""
    apply, grants = store.apply, set()
    refused: list[int] = []

    def guarded(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        if method == "PUT" and len(body) in GRANT and not refused:
            grants.add(name)
        elif method == "PUT" and (refused or len(grants) >= GRANTS and len(body) > GRANT.stop):
            refused.append(len(body))
            return 507, ABSENT
        return apply(who, method, name, body)

    store.apply = guarded
    return refused


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        settle(ana, ben)
        put(ana, "report.txt", b"saved before the stores filled up")
        ana.do("sync")
        refused = [fill_at_commit(store) for store in world.stores[0 if CONTROL else 1 :]]
        assert ana.attempt("role", ana.folder, "cy", "read-only", timeout=8)[0] == rig.NOT_FINISHED and all(refused)
        ben.start()
        began = time.monotonic()
        while "report.txt" not in tree(ben) and time.monotonic() < began + 35:
            time.sleep(0.2)
        rig.expect("report.txt" in tree(ben), "the file has not come after 35 s")
        return "the file arrives"
