"""A command with `--timeout` ends while a later one waits inside its process.

Right: its caller gets its exit status and the end of its output in time, and the later command finishes its work.
Until then, a signal to the command reaches its work as ever. CONTROL=1 leaves out the later command.
"""

import json
import os
import signal
import time

import rig
from folders import found, put
from rig import CONTROL, present
from world import Process, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana, phone = found(world, "ana", world.stores), world.device("phone")
        world.stores[0].retry_after = lambda who, method, name, body: len(body) > 100_000
        put(ana, "photo.bin", os.urandom(200_000))

        def sync(limit: str) -> Process:
            asked, process = len(world.requests), ana.command("--timeout", limit, "sync")
            rig.wait_until(lambda: world.requests[asked:], 10, "`sync` asks its store")
            return process

        for how, wanted in ((signal.SIGTERM, rig.NOT_FINISHED), (signal.SIGKILL, -signal.SIGKILL)):
            process, began = sync("60s"), time.monotonic()
            process.send_signal(how)
            status, took = ana.finish(process)[0], time.monotonic() - began
            rig.expect(status == wanted and took < 20, f"after {how.name} it exits {status}, and its output ends in {took:.0f} s")
            time.sleep(1)

        process, began = sync("8s"), time.monotonic()
        guest = None if CONTROL else ana.command("--timeout", "60s", "pair", "--into", ana.root)
        code = guest and json.loads(present(guest.stdout).readline())["code"]
        status, _, text = ana.finish(process)
        took = time.monotonic() - began
        rig.expect(status == rig.NOT_FINISHED and "Not finished" in text and took < 30, f"it exits {status} after {took:.0f} s: {text}")
        if guest:
            world.stores[0].retry_after = lambda who, method, name, body: False
            phone.do("pair", str(code), "--into", phone.root / "spaces")
            rig.expect(ana.finish(guest)[0] == 0, "`pair` does not finish")
        return f"it ends after {took:.0f} s"
