"""A pinned file cannot be read offline, if the laptop has heard of a newer version and lost its network before that was fetched.

Ben pins `trip/`, and `pin` returns. Ana saves a new version of `trip/briefing.pdf`. Ben's mount lists it, and begins to fetch it on a
slow line. Then he is offline. The path gives an I/O error for the whole trip, although the cache still holds the version that he pinned.

Right: "offline, cached and pinned files can be read" (MT7): the path gives the old version until the new one is there, as a folder does.
CONTROL=1: Ben is offline before Ana saves.
"""

import os
import time

import rig
from folders import put
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        old, new = os.urandom(3_000_000), os.urandom(4_000_000)
        put(ana, "trip/briefing.pdf", old)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            file = place / "trip/briefing.pdf"
            ben.do("pin", place / "trip")
            world.bytes_per_s["ben"] = 70_000
            if CONTROL:
                ben.disconnect()
            put(ana, "trip/briefing.pdf", new)
            ana.do("sync")
            if not CONTROL:
                wait_until(lambda: any(it.get("size") == len(new) for it in ben.do("ls", ben.folder / "trip")), 60, "setting up: the news")
                ben.disconnect()
            time.sleep(3)
            error = error_of(file.read_bytes)
            expect(not error, f"offline, the pinned file gives: {os.strerror(error or 0)}")
            expect(file.read_bytes() in (old, new), "it has other bytes")
            return "the pinned file is read offline"
