"""A download of many small files starts from nothing each time that Cranny is stopped, so it may never end.

Ana has saved 180 scans of 500 kB. Five times Ben's `cranny run` is on until 40 MB have come, and is then locked and
unlocked, as by every sleep of a laptop. He has no file after 200 MB: a job of up to 256 MB places nothing until all of it is
down, and what had arrived of files under 2 MiB is thrown away. Right: some scans are there by then.
CONTROL=1 saves the same 90 MB as one file.
"""

import os
import time

import rig
from folders import found, join, put
from lines import Link
from rig import CONTROL, wait_until
from world import World


def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.down.rate = 1_500_000
        sizes = [90_000_000] if CONTROL else [500_000] * 180
        for number, size in enumerate(sizes):
            put(ana, f"scan-{number}.pdf", os.urandom(size))
        ana.do("sync")
        ben.start()
        for _ in range(5):
            goal = line.down.bytes + 40_000_000
            wait_until(lambda: rig.after(0.1) and (line.down.bytes > goal or ben.names()), 90, "setting up: nothing is fetched")
            if ben.names():
                break
            ben.do("lock")
            time.sleep(1)
            ben.do("unlock")
        figure = f"{line.down.bytes // 10**6} MB fetched for 90; ben has {len(ben.names())} of {len(sizes)} files"
        rig.expect(ben.names(), figure)
        return figure


rig.bar(check)
