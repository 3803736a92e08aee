"""`lock` never ends, and replaces no process, once `cranny run` has been restarted beside a command that waits.

A `pair` waits for its other device inside `cranny run`. The service is restarted: the old process is told to stop and
stays for that command, and the new `run` is served by it. `lock` now asks the old process to start afresh, which no
longer listens for that. So `lock` waits for as long as `pair` does, and the memory that held the keys stays.

Right: `lock` leaves no key, and ends. CONTROL=1 leaves out `pair`.
"""

import time

import rig
from folders import found
from rig import CONTROL, present
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)

        def start() -> None:
            began = len(world.events)
            ana.start()
            rig.wait_until(lambda: any(it.get("event") == "opened" for it in world.events[began:]), 30, "`run` opens the space")

        start()
        if not CONTROL:
            assert b"code" in present(ana.command("pair", "--into", ana.root).stdout).readline()
        present(ana.daemon).terminate()
        time.sleep(3)
        start()
        status, _, text = ana.attempt("lock", timeout=20)
        rig.expect(status == 0, f"`lock` exits {status}: {text[:100]}")
        return "it is locked"
