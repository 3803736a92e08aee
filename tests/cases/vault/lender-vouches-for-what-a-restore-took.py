"""A lender says that a file is vaulted, although a restored store has lost the copy that it had put there.

The lender puts a file in the vault, and has to change the keys before it can say so. In between, the store is restored
from a backup from before that put. The lender goes by its own note of the put, and has the common copy deleted.

Right: a file that was saved before the backup can still be fetched.
CONTROL=1: the store is not restored.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, fetches, has_vaulted, join, lend, stored
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only")
        put(ana, "old", os.urandom(100_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 100_000, slack=200_000)
        lend(world, ana, after="1h")
        data = os.urandom(2_000_000)
        put(ana, "report", data)
        ana.do("sync")
        ana.do("evict", ana.folder)
        time.sleep(5)
        store = world.stores[0]
        backup, seen = store.disk(), len(world.requests)

        def is_shelved() -> bool:
            """Whether the file has been put, and two small objects after it."""
            sizes = [it.size for it in world.requests[seen:] if it.method == "PUT"]
            return any(size > 500_000 for size in sizes) and sum(sizes) > 2_000_000 and max(sizes[-2:]) < 10_000

        def stop_there(*_: object) -> int:
            return int(is_shelved())

        store.retry_after = stop_there
        (world.root / "kit").write_text(world.kit)
        ana.attempt("lender", "on", ana.folder, "--kit-file", world.root / "kit", "--after", "1s", timeout=10)
        rig.wait_until(is_shelved, 60, "setting up: the file is not put in the vault")
        ana.kill()
        store.retry_after = lambda *_: 0
        store.heal(None if CONTROL else backup)
        ana.start()
        rig.wait_until(lambda: has_vaulted(world, ana, 2_100_000), 180, "the files are not vaulted")
        ana.do("sync")
        rig.expect(fetches(ben, "report", data), f"the file in the backup cannot be fetched, and the store holds {stored(world)} bytes")
    return "the file in the backup can be fetched"
