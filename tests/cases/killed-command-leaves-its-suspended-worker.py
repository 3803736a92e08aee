"""A suspended command with `--timeout` is killed by its process id, and its second process goes on holding the device.

The command leads a session, as under a supervisor. Its process group is suspended, and the supervisor then kills the one process that it
knows. No other command works from then on.

Right: after a kill, the next command goes on. CONTROL=1 does not suspend it.
"""

import contextlib
import os
import signal
import time

import rig
from folders import found
from rig import CONTROL, present
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        command = ana.spawn(["setsid", rig.program("cranny"), "--home", ana.home, "--json", "--timeout", "2m", "run"])
        try:
            assert b"started" in present(command.stdout).readline()
            if not CONTROL:
                os.killpg(command.pid, signal.SIGSTOP)
            time.sleep(1)
            command.kill()
            command.wait()
            status, _, text = ana.attempt("sync", timeout=20)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(command.pid, signal.SIGKILL)
        figure = f"the next `sync` exits {status}: {text[:100]}"
        rig.expect(status == 0, figure)
        return figure
