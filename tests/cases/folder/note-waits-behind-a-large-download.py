"""A note of a few bytes waits for the blobs of a large file that is coming down a slow link.

Ben's link gives each request 100 kB/s, and he has begun to fetch a file of 48 MB. Ana then saves a note.

Right: the note is in Ben's folder within 30 s.
CONTROL=1 leaves the large file out.
"""

import contextlib
import os
import time

import rig
from folders import put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ben.kill()
        put(ana, "film", b"" if CONTROL else os.urandom(48_000_000))
        put(ana, "first", b"")
        ana.do("sync")
        world.bytes_per_s["ben"] = 100_000
        ben.start()
        rig.wait_until(lambda: "first" in ben.names(), 60, "setting up: ben fetches nothing")
        put(ana, "note", b"Call me at once.\n")
        ana.do("sync")
        saved = time.monotonic()
        with contextlib.suppress(rig.Short):
            rig.wait_until(lambda: "note" in ben.names(), 30, "the note")
        figure = f"{time.monotonic() - saved:.0f} s after the note was saved, ben has {ben.names()}"
        rig.expect("note" in ben.names(), figure)
        return figure
