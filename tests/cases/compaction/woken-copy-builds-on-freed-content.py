"""An old laptop that wakes after its disk was copied calls a file saved whose content compaction has deleted.

Ben renames a report with no network, and closes his laptop. He goes on with a new one, made from a copy of its disk.
Ana deletes the report, and compacts once the new laptop has seen that. The keys change. Then the old laptop is opened.
It saves before it has read what its copy said, and reuses the chunks that are gone.

Right: the old laptop stops with the rename unsaved, or else the file can be fetched under its new name.
CONTROL=1: nobody compacts.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL
from twins import add_news, saves_on_waking, sleep_beside_copy
from vaults import fetches
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "1s")
        old, cy = world.join(ana, "old"), world.join(ana, "cy")
        report = os.urandom(200_000)
        put(old, "report", report)
        for device in (old, ana, cy):
            device.do("sync")
        time.sleep(4)
        new = sleep_beside_copy(world, old, lambda: (old.folder / "report").rename(old.folder / "final"))
        (ana.folder / "report").unlink()
        add_news(ana)
        time.sleep(2)
        for device in () if CONTROL else (new, cy, ana):
            device.do("compact", device.folder)
        ana.do("role", ana.folder, "cy", "read-only")
        time.sleep(8)
        if not saves_on_waking(world, old, "final"):
            return "the old laptop does not call the file saved"
        world.bytes_per_s.clear()
        time.sleep(20)
        rig.expect(fetches(ana, "final", report), "the old laptop called the file saved, and no store has its content")
    return "the file can be fetched"
