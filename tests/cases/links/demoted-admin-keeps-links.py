"""A demoted admin knows the keys that sign a colleague's link, and the link goes on.

Right: the demotion ends that link. One that is made afterwards stays, as does the demoted person's own.
CONTROL=1: the colleague's link is made after the demotion.
"""

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        for name in ("story", "notes"):
            put(ana, name, name.encode())
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        own = ben.do("share", ben.folder / "notes")[0]["link"]
        known = None if CONTROL else ana.do("share", ana.folder / "story")[0]["link"]
        settle(ana, ben)
        ana.do("role", ana.folder, "ben", "writer")
        rig.expect(known is None or opened(world, known) is None, "the link that the demoted admin knew still opens")
        later = ana.do("share", ana.folder / "story")[0]["link"]
        settle(ana, ben)
        rig.expect(opened(world, later) == b"story", "a later link does not open")
        rig.expect(opened(world, own) == b"notes", "the demoted person's own link has ended")
        return "only the link that was known has ended"
