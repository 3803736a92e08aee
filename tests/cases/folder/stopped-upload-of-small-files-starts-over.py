"""An upload of many small files must not start from nothing each time that Cranny is stopped.

Ben has 40 MB of scans and photos to send, and his `cranny run` is killed after each 20 MB.
Right: Ana has them all after three such runs.
"""

import os

import rig
from folders import join, put
from lines import Link
from rig import present, wait_until
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.up.rate = 1_000_000
        sizes = [100_000] * 100 + [500_000] * 30 + [1_500_000] * 10
        for number, size in enumerate(sizes):
            put(ben, f"scan-{number}.pdf", os.urandom(size))
        for turn in range(1, 4):
            ben.start()
            wait_until(lambda: line.up.bytes > turn * 20_000_000 or len(ana.names()) == len(sizes), 90, "setting up: nothing is sent")
            present(ben.daemon).kill()
            present(ben.daemon).wait()
        ana.do("sync")
        figure = f"{line.up.bytes // 10**6} MB sent for 40; ana has {len(ana.names())} of {len(sizes)} files"
        rig.expect(len(ana.names()) == len(sizes), figure)
        return figure
