"""One store of three goes back to a backup from before a file was vaulted. Ben, an admin who does not lend, runs `store restored`.

His sweep sees the file's old common copy. The lender's sweep deletes that before he has fetched it, since the vault has the file.
He notes it as lost, and never asks the vault. `store restored` exits 1 and names the file, also when it is run again, and `status` warns of it.

Right: a file of which two stores have a good copy is not called lost. With CONTROL=1 the lender sweeps before Ben begins.
"""

import itertools
import os
import threading
import time

from copies import blobs
from folders import found, join, put
from rig import CONTROL, bar, expect
from vaults import await_vaulted, fetches, lend
from world import World, thread


@bar
def check() -> str:
    with World(3) as world:
        store, lender = world.stores[2], found(world, "lender", world.stores)
        put(lender, "archive.pdf", data := os.urandom(500_000))
        lender.do("sync")
        lender.do("evict", lender.folder)
        lender.start()
        ben = join(world, lender, "ben", ["--admin"], ["--names-only"])
        backup, old = store.disk(), blobs(store)
        lend(world, lender)
        await_vaulted(world, lender, len(data))
        time.sleep(8)  # until the keys are at rest
        ben.do("sync")

        has_looked, looks = threading.Event(), itertools.count(1)

        def sleep_after_the_look(who: str, method: str, name: str, body: bytes) -> int:
            if (who, method) == ("ben", "GET") and name in old and next(looks) == 2:  # the first only starts the sweep
                ben.freeze()
                has_looked.set()
            return 0

        restored = ["store", "restored"]
        if CONTROL:
            store.heal(backup)
            lender.do(*restored, lender.folder, store.url)
        else:
            lender.freeze()
            store.heal(backup)
            store.retry_after = sleep_after_the_look
            first = thread(ben.attempt, *restored, ben.folder, store.url)
            has_looked.wait(40)
            lender.thaw()
            lender.attempt(*restored, lender.folder, store.url)
            ben.thaw()
            first.join()

        status, lines, text = ben.attempt(*restored, ben.folder, store.url)
        warnings = [it for it in ben.attempt("status")[1][0]["warnings"] if "archive.pdf" in it]
        expect(fetches(lender, "archive.pdf", data), "the file is really lost")
        figure = f"the file is whole; Ben's `store restored` exits {status} with {lines[-1:]} {text[:100]!r}, and `status` warns {warnings}"
        expect(status != 1 and not warnings, figure)
        return figure
