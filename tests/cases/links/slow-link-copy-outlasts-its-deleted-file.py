"""On a slow line, a following link goes on copying a large file that has been deleted, and keeps its earlier text meanwhile.

Right: a link stops while its file is deleted. CONTROL=1: the line is quick.
"""

import os

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL, after, wait_until
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "latest", b"January")
        link = ana.do("share", ana.folder / "latest", "--follow")[0]["link"]
        settle(ana, ben)
        put(ben, "latest", os.urandom(40 << 20))
        ben.do("sync")

        def slow_down(who: str, method: str, _: str, body: bytes) -> int:
            if (who, method) == ("ana", "PUT") and len(body) > 1 << 20 and not CONTROL:
                world.bytes_per_s["ana"] = 300_000
            return 0

        world.stores[0].retry_after = slow_down
        ana.start()
        wait_until(
            lambda: after(0.2) and any((it.who, it.method) == ("ana", "PUT") and it.size > 1 << 20 for it in list(world.requests)),
            120,
            "setting up: the copy does not begin",
        )
        (ben.folder / "latest").unlink()
        ben.do("sync")
        took = wait_until(lambda: after(1) and opened(world, link) is None, 60, "the link of a deleted file stops")
        return f"the link stops after {took:.0f} s"
