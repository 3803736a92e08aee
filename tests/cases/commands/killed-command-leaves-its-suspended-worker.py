"""A suspended command with `--timeout` is killed by its process id, and its second process goes on holding the device.

The command leads a session, as under a supervisor. Its process group is suspended, and the supervisor then kills the one process that it
knows. No other command works from then on.

Right: the worker dies with its front, whether it runs or is suspended, and the next command goes on.
CONTROL=1 never suspends it.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import rig
from folders import found
from rig import CONTROL, present
from world import Device, World


def living(group: int) -> list[str]:
    """The processes of a group that have not ended."""
    ids = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, ValueError):
            state, _, of = stat.read_text().rpartition(")")[2].split()[:3]
            if int(of) == group and state not in "ZX":
                ids.append(stat.parent.name)
    return ids


def kill_front(ana: Device, suspends: bool) -> None:
    command = ana.spawn(["setsid", rig.program("cranny"), "--home", ana.home, "--json", "--timeout", "2m", "run"])
    try:
        assert b"started" in present(command.stdout).readline()
        assert len(living(command.pid)) >= 2, "the command has no worker"
        if suspends:
            os.killpg(command.pid, signal.SIGSTOP)
        time.sleep(1)
        command.kill()
        command.wait()
        deadline = time.monotonic() + 20
        while living(command.pid) and time.monotonic() < deadline:
            time.sleep(0.1)
        rig.expect(not living(command.pid), f"the {'suspended' if suspends else 'running'} worker outlives its front")
        status, _, text = ana.attempt("sync", timeout=60)
        rig.expect(status == 0, f"the next `sync` exits {status}: {text[:100]}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(command.pid, signal.SIGKILL)


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        kill_front(ana, suspends=False)
        kill_front(ana, suspends=not CONTROL)
        return "the worker dies with its front, and the next `sync` exits 0"
