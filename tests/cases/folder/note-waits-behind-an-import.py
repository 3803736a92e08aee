"""A colleague's document must not wait for an import of many small files, wherever its name sorts.

Ben's line carries 200 kB/s, so 25,000 files of 2 kB take over four minutes. One note is saved with them, before he starts. Later come
another, into the import's own folder, and a report of 600 kB. Right: he has each within 30 s of being able to list it.
"""

import os

import rig
from folders import found, join, put
from lines import Link
from rig import wait_until
from world import World

COUNT = int(os.environ.get("FILES", 25_000))


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.down.rate = 200_000
        for number in range(COUNT):
            put(ana, f"archive/{number // 500}/{number}.eml", os.urandom(2000))
        times = []
        for name, size in ("stories/note.txt", 100), ("archive/9/note.txt", 100), ("stories/report.pdf", 600_000):
            put(ana, name, os.urandom(size))
            ana.do("sync")
            if not ben.running():
                ben.start()
                wait_until(lambda: rig.after(1) and len(ben.do("ls", ben.folder)) > COUNT, 200, "setting up: the catalogue")
            times.append(round(wait_until((ben.folder / name).exists, 30, name)))
        return f"they took {times} s"
