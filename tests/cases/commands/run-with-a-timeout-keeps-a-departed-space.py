"""After `travel` from one space, a `cranny run --timeout` on a device with a passphrase keeps that space's titles and keys in memory.

Right: they go, and the other space goes on with no passphrase asked. A lock still holds afterwards, and no process keeps a pipe with its key.
"""

import contextlib
import os
from pathlib import Path

from folders import found
from memory import count_in
from rig import bar, expect, need_root, wait_until
from world import World, forks_of, thread

TITLE = "deputy-minister-kovac"


def pipes_of(pid: int) -> list[str]:
    return [it.name for it in Path(f"/proc/{pid}/fd").iterdir() if int(it.name) > 2 and os.readlink(it).startswith("pipe:")]


@bar
def check() -> str:
    need_root()
    with World(1) as world:
        ana, leads = found(world, "ana", world.stores), world.root / "leads"
        ana.do("create", leads, "--store", world.stores[0].url, "--staleness", "0s")
        (leads / TITLE).write_text(f"what {TITLE} told us")
        front = ana.daemon = ana.command("--timeout", "10m", "run")
        thread(ana.finish, front)
        wait_until(lambda: any(it.get("running") for it in ana.ask("status")[2]), 30, "set-up: `run`")
        ana.do("sync")
        ana.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        ana.do("passphrase")
        del ana.env["CRANNY_NEW_PASSPHRASE"]
        first = forks_of(front.pid)
        ana.do("travel", leads, "--force")

        def is_clean() -> bool:
            with contextlib.suppress(OSError):
                workers = forks_of(front.pid)
                return bool(workers) and not any(count_in(it, TITLE.encode()) for it in workers) and workers != first
            return False

        wait_until(is_clean, 30, "the title stays in memory")
        ana.do("ls", ana.folder)
        expect(not pipes_of(front.pid), "the first process keeps a pipe")
        ana.do("lock")
        expect(ana.attempt("ls", ana.folder)[0] != 0, "the device is unlocked after a lock")
        return "the title has gone"
