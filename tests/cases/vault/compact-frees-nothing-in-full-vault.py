"""On full stores, `compact` cannot free garbage that is in the vault, so the space can save nothing more.

A 6 MB file is vaulted, deleted, and passes the history period. The stores then fill up. `compact` on the
lender, which is the only admin, deletes nothing and exits 75 each time, and new work stays queued.

Right: "`compact` works on a full store". It frees the 6 MB, and the queued file is saved.
CONTROL=1: the same space with no lender.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, lend, stored
from world import ABSENT, State, Store, World


def fill(store: Store) -> None:
    """From now on the store answers 507 to any put that would make it hold more than it does now."""
    apply, limit = store.apply, sum(state.size for state in store.disk().values())

    def limited(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        others = sum(len(states[-1].value or b"") for other, states in store.states.items() if other != name) if method == "PUT" else 0
        return (507, ABSENT) if method == "PUT" and others + len(body) > limit else apply(who, method, name, body)

    store.apply = limited


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "2s")
        put(ana, "recording", os.urandom(6_000_000))
        ana.do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 6_000_000)
            lend(world, ana, "1h")  # or the last `sync` may go on to vault the new file, and to change the keys for that
        (ana.folder / "recording").unlink()
        ana.do("sync")
        time.sleep(8)
        rig.expect(CONTROL or ana.do("status")[0]["vaulted_bytes"] >= 6_000_000, "setting up: the garbage has left the vault")
        for store in world.stores:
            fill(store)
        put(ana, "new", os.urandom(100_000))
        rig.expect(ana.attempt("sync", timeout=5)[0] == 75, "setting up: the stores are not full")
        exits = [ana.attempt("compact", ana.folder, timeout=20)[0] for _ in range(2)]
        saved = ana.attempt("sync", timeout=20)[0]
        rig.expect(
            saved == 0 and stored(world) < 3_000_000,
            f"`compact` exits {exits}, a store still holds {stored(world)} bytes of which 6 MB are garbage, and `sync` exits {saved}",
        )
    return "compaction made room, and the new file is saved"
