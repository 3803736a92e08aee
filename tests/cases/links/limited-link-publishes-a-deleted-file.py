"""Under `limit --up`, a following link goes on copying a large file that has been deleted, and then shows it.

Until then it keeps its earlier text. At this limit that is a quarter of an hour, and the case does not wait for the end.

Right: a link stops while its file is deleted. CONTROL=1: there is no limit.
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
        if not CONTROL:
            ana.do("limit", ana.folder, "--up", "10kB")
        put(ben, "latest", os.urandom(12 << 20))
        ben.do("sync")
        ana.start()
        wait_until(
            lambda: after(0.2) and any((it.who, it.method) == ("ana", "PUT") and it.size > 1 << 20 for it in list(world.requests)),
            120,
            "setting up: the copy does not begin",
        )
        (ben.folder / "latest").unlink()
        ben.do("sync")
        took = wait_until(lambda: after(1) and opened(world, link) is None, 120, "the link of a deleted file stops")
        return f"the link stops after {took:.0f} s"
