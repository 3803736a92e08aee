"""A command outlasts its `--timeout` for as long as another command, begun after it, waits.

While the store refuses an upload, a script runs `sync --timeout 10s`. Meanwhile the user starts `pair`, which runs inside that process
and waits up to 15 minutes for the other device. The `sync` process stays until then, and so does the script.

Right: `--timeout` bounds any wait. CONTROL=1 leaves out `pair`.
"""

import os
import time

import rig
from folders import found, put
from rig import CONTROL, present
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        world.stores[0].retry_after = lambda who, method, name, body: len(body) > 100_000
        put(ana, "photo.bin", os.urandom(200_000))
        asked = len(world.requests)
        sync = ana.command("--timeout", "10s", "sync")
        rig.wait_until(lambda: world.requests[asked:], 10, "`sync` asks its store")
        if not CONTROL:
            assert b'"code"' in present(ana.command("pair", "--into", ana.root).stdout).readline()
        deadline = time.monotonic() + 30
        while sync.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        rig.expect(sync.poll() is not None, "`sync --timeout 10s` is still running after 30 s")
        return "it ends in time"
