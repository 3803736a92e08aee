"""An ignore rule does not stop a download that is under way: the file is fetched to its end, and then dropped.

On a metered line Ben sees a film of 250 MB coming, and ignores it after 10 MB. The rules are looked at again only once the job
has fetched everything. Right: changed rules "also stop a transfer that is under way", here well before half of it.
CONTROL=1 writes the rule first.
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
        line.down.rate = 4_000_000
        put(ana, "film.mov", os.urandom(250_000_000))
        ana.do("sync")
        if not CONTROL:
            ben.start()
            wait_until(lambda: line.down.bytes > 10_000_000, 90, "setting up: the download does not start")
        put(ben, ".crannyignore", b"film.mov\n")
        if CONTROL:
            ben.start()
        known, before = line.down.bytes, -(10**6)
        while line.down.bytes - before > 500_000:
            before = line.down.bytes
            time.sleep(5)
        figure = f"ben wrote the rule at {known // 10**6} MB, and fetched {line.down.bytes // 10**6} MB; he has {ben.names()}"
        rig.expect(line.down.bytes < 100_000_000, figure)
        return figure


rig.bar(check)
