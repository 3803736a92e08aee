"""An old laptop says SAFE of a file that no store has, if its user has touched that since it was queued.

The laptop has uploaded a report when it goes off, with the manifest still queued. Its user goes on with a copy of the disk.
Ana compacts, and the keys change. The report's time changes, and the old laptop is started anew. For a while its link is
too slow for the report, and then it recovers.

Right: once its `sync` exits 0, Ana can fetch the report. CONTROL=1: nobody touches it.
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


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "1s")
        old, _ = world.join(ana, "old"), world.join(ana, "cy")
        put(old, "first", b"first")
        rig.wait_until(lambda: has_said(world, old, "saved", "first"), 60, "setting up")
        time.sleep(4)
        new, report = copy_of(world, old), os.urandom(200_000)

        def hold_puts(large: bool | None) -> None:
            for store in world.stores:
                store.retry_after = lambda who, method, name, body: int((who, method, len(body) > len(report)) == ("old", "PUT", large))

        hold_puts(large=False)
        put(old, "report", report)
        rig.wait_until(lambda: any(it.who == "old" and it.size > len(report) for it in world.requests), 20, "no upload")
        time.sleep(2)
        old.kill()
        put(new, "letter", b"from the new laptop")
        new.do("sync")
        rig.expect(ana.do("compact", ana.folder)[0]["bytes_freed"] > len(report), "setting up: nothing is freed")
        ana.do("role", ana.folder, "cy", "read-only")
        time.sleep(8)

        if not CONTROL:
            os.utime(old.folder / "report")
        time.sleep(3)
        hold_puts(large=True)
        old.start()
        with contextlib.suppress(rig.Short):
            rig.wait_until(lambda: has_said(world, old, "saved", "report"), 20, "a word")
        hold_puts(large=None)
        time.sleep(10)
        if old.attempt("sync")[0] == 0:
            rig.expect(fetches(ana, "report", report), "`sync` exits 0, and no store has the report's content")
    return "nothing is called saved without its content"
