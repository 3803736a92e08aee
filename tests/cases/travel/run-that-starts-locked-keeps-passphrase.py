"""A `cranny run` that starts under a lock keeps CRANNY_PASSPHRASE in its memory, and `lock` leaves it there.

A lock drops the variable as it replaces the process. If `run` is then started again in the same way, as a service is, it
stays locked and is never replaced. With the disk, what it holds opens every key.

Right: a locked `run` holds nothing that opens the device (docs/guide/devices.md). CONTROL=1 leaves out the restart.
"""

from pathlib import Path

from folders import found, stop
from rig import CONTROL, bar, expect, need_root, present, wait_until
from world import World

PASSPHRASE = "correct horse battery"


@bar
def check() -> str:
    need_root()  # nobody else may read the process
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ana.env["CRANNY_NEW_PASSPHRASE"] = PASSPHRASE
        ana.do("passphrase")
        del ana.env["CRANNY_NEW_PASSPHRASE"]

        def start(until: str) -> None:
            seen = len(world.events)
            ana.env["CRANNY_PASSPHRASE"] = PASSPHRASE
            ana.start()
            del ana.env["CRANNY_PASSPHRASE"]
            wait_until(lambda: any(it.get("event") == until for it in world.events[seen:]), 60, f"`run` says {until}")

        start("opened")
        ana.do("lock")
        if not CONTROL:
            wait_until(lambda: any(it.get("event") == "locked" for it in world.events), 60, "`run` says locked")
            stop(ana)
            start("locked")
            ana.do("lock")
        environment = Path(f"/proc/{present(ana.daemon).pid}/environ").read_bytes()
        expect(PASSPHRASE.encode() not in environment, "`lock` exits 0, and the locked `run` still holds the passphrase")
        return "the locked `run` holds no passphrase"
