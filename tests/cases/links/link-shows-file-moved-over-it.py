"""A link shows a private file that was moved over the shared one, if the mover was offline.

Ben, with `cranny run` and no connection, moves `private/sources.txt` over `public/report.txt`. Ana
shares the `public/report.txt` that she sees. When Ben is back, the link gives the private file,
unless he happens to read of the link before he saves. So this tries four times.

Right: a link "never shows a file moved over it". It says that its file is deleted, or keeps the old bytes.
CONTROL=1: Ben makes the same move while online, after the link was made.
"""

import os
import time

import rig
from folders import opened, put, settle
from rig import CONTROL
from world import World


def once() -> None:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        secret = b"the source is the deputy mayor"
        put(ana, "public/report.txt", b"for the press")
        put(ana, "private/sources.txt", secret)
        settle(ana, ben)

        def move() -> None:
            os.rename(ben.folder / "private/sources.txt", ben.folder / "public/report.txt")
            time.sleep(8)

        if not CONTROL:
            ben.disconnect()
            time.sleep(1)
            move()
        link = ana.do("share", ana.folder / "public/report.txt")[0]["link"]
        rig.expect(opened(world, link) == b"for the press", "setting up: the link does not open")
        if CONTROL:
            ben.do("sync")
            move()
        ben.reconnect()
        rig.wait_until(lambda: (ana.folder / "public/report.txt").read_bytes() == secret, 60, "setting up: the move did not arrive")
        settle(ben, ana)
        for _ in range(10):
            rig.expect(opened(world, link) != secret, "the link to public/report.txt gives private/sources.txt, which was moved over it")
            time.sleep(1)


@rig.bar
def check() -> str:
    for _ in range(1 if CONTROL else 4):
        once()
    return "the link does not show the file that was moved over it"
