"""A document of 5 MB is not sent until one of four films is up.

Ben copies four films of 60 MB into the folder, one after the other, on a line of 1 MB/s. Then he saves a report. Every job from 4 to
256 MiB shares four places, oldest first, so the report's does not start. Right: it gets a share of the line, and arrives within 90 s.
CONTROL=1 copies the same 240 MB as three films.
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
        Link(world, ben).up.rate = 1_000_000
        ben.start()
        count = 3 if CONTROL else 4
        for number in range(count):
            put(ben, f"film-{number}.mov", os.urandom(240_000_000 // count))
            time.sleep(4)
        put(ben, "report.pdf", os.urandom(5_000_000))
        return f"the report took {wait_until((ana.folder / 'report.pdf').exists, 90, 'the report'):.0f} s"


rig.bar(check)
