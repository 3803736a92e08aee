"""With four stores and one of them silent, an admin's `sync` takes the three sound ones for wiped, and runs for minutes.

It asks the silent store about blobs, and waits out each request. 8 files take 82 s, and 60 over 200 s.
Right: `sync` ends about as soon as it does with three stores, in 15 s. A command gives up on absent stores after 10 s.
CONTROL=1 has three stores, of which one is silent.
"""

import subprocess
import time

import rig
from rig import CONTROL
from world import World

LIMIT = 75


def check() -> str:
    with World(3 if CONTROL else 4) as world:
        ana = world.found("ana", 0)
        for number in range(100):
            ana.write(f"note-{number}")
            ana.do("sync")
        ana.kill()
        world.stores[-1].fail("silent")
        ana.write("new")
        began, command = time.monotonic(), ana.command("sync")
        try:
            status = command.wait(LIMIT)
        except subprocess.TimeoutExpired:
            asked = {it.name for it in world.requests if it.status == 0}
            raise rig.Short(f"`sync` still runs after {LIMIT} s, and has asked the silent store for {len(asked)} names") from None
        return f"`sync` exits {status} after {time.monotonic() - began:.0f} s"


rig.bar(check)
