"""After a `compact` that was killed, `check` reports bad copies, and `--repair` can never finish.

`compact` is killed just as it has deleted a dropped version's blob, before it says that the blob is freed. Nothing that
is kept is missing. But `check` counts the blob as a bad copy and exits 1, and `check --repair` exits 75, blaming stores
"that did not answer". `sync` does not end that. Exits 0 if `check` passes, at the latest after a `sync` and a repair.
CONTROL=1 kills nothing.
"""

import os
import signal
import time

import rig
from folders import found, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        for _ in range(2):
            put(ana, "draft.bin", os.urandom(200_000))
            ana.do("sync")
        time.sleep(3)

        def kill_at_deletion(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and not CONTROL:
                ana.signal(signal.SIGKILL)
            return 0

        world.stores[0].retry_after = kill_at_deletion
        ana.attempt("compact", ana.folder)
        world.stores[0].retry_after = lambda *_: 0
        ana.do("sync")
        repaired, _, said = ana.attempt("check", "--repair", ana.folder)
        checked, lines, _ = ana.attempt("check", ana.folder)
        figure = f"check --repair exits {repaired}: {said[:70]}\ncheck exits {checked} with {lines}"
        rig.expect(checked == 0, figure)
        return figure


rig.bar(check)
