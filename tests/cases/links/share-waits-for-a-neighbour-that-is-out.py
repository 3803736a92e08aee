"""A space has three stores on one server, and one of them is out. Each of the others is to be tried there before a link gets its credential.

Right: `share` makes a link on a store that answers, as it does if the third is on another server. CONTROL=1 leaves the outage out.
"""

from folders import found, opened, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        server = world.door("direct")
        for store in world.stores:
            store.url = f"{server}/s{store.index}"
        ana = found(world, "ana", world.stores)
        for fault in ("reset", "silent"):
            put(ana, fault, b"the story")
            ana.do("sync")
            if not CONTROL:
                world.stores[2].fail(fault)
            status, lines, said = ana.attempt("share", ana.folder / fault, timeout=90)
            expect(status == 0, f"`share` exits {status}: {said!r}")
            expect(opened(world, lines[0]["link"]) == b"the story", "the link does not open")
            world.stores[2].heal()
        return "both links open"
