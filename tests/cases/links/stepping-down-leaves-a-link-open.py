"""An admin that steps down is told "This ends 1 link", and `role` exits 0, while a colleague's link still opens.

The former admin is no keeper any more, so the link stays until the sharer or another admin is online, and nothing says so.

Right: the link has ended, or `role` says that it waits. CONTROL=1: the other admin makes the demotion.
"""

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", ["--admin"])
        put(ana, "story", b"A story.")
        link = ana.do("share", ana.folder / "story")[0]["link"]
        settle(ana, ben)
        actor = ana if CONTROL else ben
        status, _, text = actor.attempt("role", actor.folder, "ben", "writer")
        ben.do("sync")
        got = opened(world, link)
        figure = f"`role` exits {status} with {text!r}, and the link gives {got!r}"
        expect(status == 0 and ("may still open" in text, "This ends" in text) == (bool(got), not got), figure)
        ana.do("sync")
        expect(not opened(world, link), "the link outlasts its sharer's sync")
        return figure
