"""Renaming a folder while a large file in it is on its way sends the whole file twice, in each direction.

Ben copies a film of 80 MB into `new`, and gives that folder its real name when 50 MB have gone out. Later Ana renames the
folder of a second film when he has fetched 50 MB of it. Each transfer runs to its end under the old name, is thrown
away, and starts again. Right: each film crosses his line about once, since renames "transfer no content".
CONTROL=1 renames each folder after its transfer.
"""

import os

import rig
from folders import join, put
from lines import Link, Way
from rig import CONTROL, wait_until
from world import Device, World

SIZE = 80_000_000


def cost(author: Device, reader: Device, way: Way, name: str) -> int:
    before = way.bytes
    put(author, "new/film.mov", os.urandom(SIZE))
    is_time = (reader.folder / "new/film.mov").exists if CONTROL else lambda: way.bytes - before > 50_000_000
    wait_until(is_time, 120, "setting up: the transfer")
    (author.folder / "new").rename(author.folder / name)
    wait_until(lambda: (reader.folder / name / "film.mov").exists() and not (reader.folder / "new").exists(), 120, "the film")
    return way.bytes - before


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.up.rate = line.down.rate = 5_000_000
        ben.start()
        sent, fetched = cost(ben, ana, line.up, "harbour"), cost(ana, ben, line.down, "court")
        figure = f"for films of 80 MB ben sent {sent // 10**6} MB and fetched {fetched // 10**6} MB"
        rig.expect(max(sent, fetched) < SIZE * 1.4, figure)
        return figure


rig.bar(check)
