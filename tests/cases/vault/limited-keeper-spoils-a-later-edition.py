"""A keeper under `limit --up` overwrites a part of the edition that another keeper has finished meanwhile, and the link fails.

Ana's second part waits for the limit after she has looked for a later edition. Ben puts three meanwhile, and the third has her names.

Right: the link goes on opening. CONTROL=1: there is no limit.
"""

import os
import time

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL, after, wait_until
from world import World

SIZE = 20 << 20


@rig.bar
def check() -> str:
    with World(1) as world:
        ben = found(world, "ben", world.stores)
        ana = join(world, ben, "ana")
        put(ana, "latest", b"January")
        link = ana.do("share", ana.folder / "latest", "--follow")[0]["link"]
        settle(ana, ben)
        if not CONTROL:
            ana.do("limit", ana.folder, "--up", "100kB")

        def parts() -> int:
            return sum((it.who, it.method) == ("ana", "PUT") and it.size > 1 << 20 for it in list(world.requests))

        ana.start()
        ben.start()
        for _ in range(3):
            put(ben, "latest", last := os.urandom(SIZE))
            wait_until(lambda: after(1) and opened(world, link) == last, 100, "setting up: the link does not follow")
        latest = world.now() + 120
        while parts() < 2 and world.now() < latest:
            time.sleep(1)
        time.sleep(5)
        wait_until(lambda: after(1) and opened(world, link) == last, 60, "the link opens after Ana's late part")
        return "the link opens"
