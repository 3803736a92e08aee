"""A transfer must stop when its file is no longer wanted, however that comes about.

Each time, 8 MB of a film of 100 have crossed Ben's line. Right: less than 40 MB follow, and the film does not arrive.
"""

import os
from collections.abc import Callable

import rig
from folders import join, put, tree
from lines import Link
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        line.up.rate = line.down.rate = 4_000_000
        put(ben, ".crannyignore", b"private\n")
        ben.start()
        downloads: dict[str, Callable[[], object]] = {
            "deleted": lambda: (ana.folder / "deleted/film.mov").unlink(),
            "replaced": lambda: put(ana, "replaced/film.mov", b"the short cut"),
            "evicted": lambda: ben.do("evict", ben.folder / "evicted"),
        }
        uploads: dict[str, Callable[[], object]] = {
            "trashed": lambda: (ben.folder / "trashed").rename(ben.root / "trash"),
            "hidden": lambda: (ben.folder / "hidden/film.mov").rename(ben.folder / "private"),
        }
        wasted = {}
        for author, way, changes in (ana, line.down, downloads), (ben, line.up, uploads):
            for name, change in changes.items():
                (film := author.root / "film").write_bytes(os.urandom(100_000_000))
                (author.folder / name).mkdir()
                film.rename(author.folder / name / "film.mov")
                way.wait_for(8_000_000)
                before = way.bytes
                change()
                way.until_quiet()
                wasted[name] = (way.bytes - before) // 10**6
        figure = f"MB that followed: {wasted}"
        rig.expect(max(wasted.values()) < 40, figure)
        rig.expect(tree(ana).keys() == {"replaced/film.mov", "evicted/film.mov"}, f"ana has {list(tree(ana))}")
        rig.expect(tree(ben).keys() == {"replaced/film.mov", "private"}, f"ben has {list(tree(ben))}")
        return figure
