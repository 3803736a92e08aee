"""An old laptop calls a queued file saved after its copy has let compaction delete the content.

The laptop has uploaded a report when its network fails, with the manifest still queued. Its user goes on with a copy of
the disk, which gives up the old laptop's reservation. Ana compacts, and the keys change. Then the old laptop is back,
still running or started anew.

Right: it leaves the file unsaved and unpublished, or else the file can be fetched. CONTROL=1: nobody compacts.
"""

import contextlib
import os
import time

import rig
from folders import put
from rig import CONTROL
from twins import copy_of, has_said
from vaults import fetches
from world import World


def play(restarts: bool) -> None:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "1s")
        old, _ = world.join(ana, "old"), world.join(ana, "cy")
        put(old, "first", b"first")
        rig.wait_until(lambda: has_said(world, old, "saved", "first"), 60, "setting up")
        time.sleep(4)
        new, report = copy_of(world, old), os.urandom(200_000)
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int((who, method) == ("old", "PUT") and len(body) < len(report))
        put(old, "report", report)
        rig.wait_until(lambda: any(it.who == "old" and it.size > len(report) for it in world.requests), 20, "no upload")
        time.sleep(2)
        old.disconnect()
        time.sleep(1)
        old.kill() if restarts else old.freeze()
        for store in world.stores:
            store.retry_after = lambda *_: 0

        put(new, "letter", b"from the new laptop")
        new.do("sync")
        if not CONTROL:
            ana.do("compact", ana.folder)
        ana.do("role", ana.folder, "cy", "read-only")
        time.sleep(8)
        old.reconnect()
        old.start() if restarts else old.thaw()
        with contextlib.suppress(rig.Short):
            rig.wait_until(lambda: has_said(world, old, "stopped"), 45, "the old laptop")
        is_published = "report" in {line["path"] for line in ana.do("ls", ana.folder)}
        if is_published or has_said(world, old, "saved", "report"):
            rig.expect(fetches(ana, "report", report), f"the report is published, and no store has its content (restart: {restarts})")


@rig.bar
def check() -> str:
    for restarts in (False, True):
        play(restarts)
    return "the report is not published without its content"
