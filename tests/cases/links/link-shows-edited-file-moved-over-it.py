"""A link shows a private file of the space that was edited and then moved over the shared one.

Between two syncs Ben saves `private/sources.txt` in an editor, which replaces the file as most do, and then
moves it over the shared `public/report.txt`. The link now gives the private file.

Right: a link "never shows a file moved over it". It says that its file is deleted, or keeps the old bytes.
CONTROL=1: Ben syncs between the edit and the move.
"""

import os
import time

import rig
from folders import opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "public/report.txt", b"for the press")
        put(ana, "private/sources.txt", b"the source is the deputy mayor\n")
        settle(ana, ben)
        link = ana.do("share", ana.folder / "public/report.txt")[0]["link"]
        ben.do("sync")
        ben.kill()
        time.sleep(1)
        secret = b"the source is the deputy mayor\nand her driver\n"
        put(ben, "private/sources.new", secret)
        os.rename(ben.folder / "private/sources.new", ben.folder / "private/sources.txt")
        if CONTROL:
            ben.do("sync")
        os.rename(ben.folder / "private/sources.txt", ben.folder / "public/report.txt")
        settle(ben, ana)
        for _ in range(10):
            rig.expect(opened(world, link) != secret, "the link to public/report.txt gives private/sources.txt, which was moved over it")
            time.sleep(1)
    return "the link does not show the file that was moved over it"
