"""A file that never synced is moved over a shared one, and saved by an editor before the next sync. The link shows it.

Right: a link never shows a file that was moved over its own. CONTROL=1: that file has synced before.
"""

import rig
from folders import found, opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"what the public may read\n" * 20)
        link = ana.do("share", ana.folder / "story.txt")[0]["link"]
        secret = b"the names of the sources, one to a line\n" * 30
        put(ana, "sources.txt", secret)
        if CONTROL:
            ana.do("sync")
        (ana.folder / "sources.txt").rename(ana.folder / "story.txt")
        put(ana, "story.txt.new", secret + b"one more\n")
        (ana.folder / "story.txt.new").rename(ana.folder / "story.txt")
        ana.do("sync")
        rig.expect(secret not in (opened(world, link) or b""), "the link shows the sources")
        return "the link does not show them"
