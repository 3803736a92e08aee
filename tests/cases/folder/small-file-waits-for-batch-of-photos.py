"""A note of a few bytes arrives only after a whole batch of photos, on a slow link.

While Ben's laptop is off, Ana saves 20 photos of 3 MB, and later a note. Ben starts `cranny run` on a
link that gives each request 100 kB/s. The note shares one job with the photos, and nothing is placed
until all of it is down; `status` lists nothing under `waiting`. Right: the note is there within 30 s,
since "a large transfer never holds up a small one".
CONTROL=1 saves the same 60 MB as one file.
"""

import os
import time

import rig
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ben.kill()
        for number, size in enumerate([60_000_000] if CONTROL else [3_000_000] * 20):
            (ana.folder / f"photo-{number}.jpg").write_bytes(os.urandom(size))
        ana.do("sync")
        (ana.folder / "note.txt").write_text("Call me at once.\n")
        ana.do("sync")

        world.bytes_per_s["ben"] = 100_000
        ben.start()
        began = time.monotonic()
        while "note.txt" not in ben.names() and time.monotonic() - began < 40:
            time.sleep(0.1)
        took, waiting = time.monotonic() - began, ben.do("status")[0]["waiting"]
        fetched = sum(r.size for r in world.requests if r.who == "ben" and r.method == "GET") // 1_000_000
        figure = f"after {took:.0f} s and {fetched} MB ben has {ben.names()}; waiting: {waiting}"
        rig.expect("note.txt" in ben.names() or any(one["path"] == "note.txt" for one in waiting), figure)
        return figure


rig.bar(check)
