"""Ben renames a film itself, twice, while it goes out. Right: it crosses his line once, and Ana has it under its last name."""

import os

import rig
from folders import join, put, tree
from lines import Link
from rig import wait_until
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.up.rate = 8_000_000
        put(ben, "0.mov", film := os.urandom(200_000_000))
        ben.start()
        for number in range(2):
            line.up.wait_for(25_000_000)
            (ben.folder / f"{number}.mov").rename(ben.folder / f"{number + 1}.mov")
        wait_until(lambda: list(ana.names()) == ["2.mov"], 150, "the film")
        figure = f"ben sent {line.up.bytes // 10**6} MB for 200"
        rig.expect(line.up.bytes < 215_000_000 and tree(ana) == {"2.mov": film}, figure)
        return figure
