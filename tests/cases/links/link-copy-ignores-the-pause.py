"""A paused device fetches and uploads each new version for a following link.

Right: in a pause nothing is saved or fetched. CONTROL=1: the file has no link.
"""

import os
import time

import rig
from folders import found, join, put, settle
from rig import CONTROL, expect
from world import World

SIZE = 20 << 20


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "film", os.urandom(SIZE))
        settle(ana, ben)

        def moved(method: str, since: float) -> int:
            return sum(it.size for it in list(world.requests) if it.who == "ana" and it.method == method and it.at >= since)

        ana.do(*(["sync"] if CONTROL else ["share", ana.folder / "film", "--follow"]))
        ana.do("pause")
        ana.start()
        began = world.now()
        put(ben, "film", os.urandom(SIZE))
        ben.do("sync")
        time.sleep(30)
        up = moved("PUT", began)
        figure = f"paused, it sends {up >> 20} MiB of Ben's new version"
        expect(up < 1 << 20, figure)
        ana.do("resume")
        ana.do("sync")
        expect(CONTROL or moved("PUT", began) >= SIZE, "the link is not renewed after the pause")
        return figure
