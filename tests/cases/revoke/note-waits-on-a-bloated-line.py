"""On a line with a deep queue, a note takes over 30 s to go out while photos are coming down.

Ben's line carries 1 Mbit/s down and queues up to 3 s, as a poor mobile or ADSL line does. While it fetches photos, he saves a note.
Cranny keeps the queue full itself, so each of the many round trips of a save takes seconds. His uplink is idle.
Right: Ana has the note within 30 s, since a download never holds up a save.
CONTROL=1 has the same line queue only 50 ms.
"""

import os
import time

import rig
from folders import join, put
from lines import Link
from rig import CONTROL, wait_until
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        ben.start()
        put(ben, "hello.txt", b"Hello.\n")
        wait_until((ana.folder / "hello.txt").exists, 30, "setting up")
        line.down.rate, line.down.queue = 125_000, 0.05 if CONTROL else 3
        for number in range(10):
            put(ana, f"photo-{number}.jpg", os.urandom(3_000_000))
        time.sleep(10)
        times = []
        for number in range(2):
            put(ben, f"note-{number}.txt", b"Call me at once.\n")
            times.append(round(wait_until((ana.folder / f"note-{number}.txt").exists, 150, "the note")))
        figure = f"the notes took {times} s"
        rig.expect(max(times) <= 30, figure)
        return figure


rig.bar(check)
