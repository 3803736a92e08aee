"""`unshare` of a file with a link of its own says Done while the link to a copy still gives the same bytes.

Right: it ends the file's link, and then fails and names the other. CONTROL=1: the other file has other bytes.
"""

import rig
from folders import found, opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "sources.txt", b"Ms Rao")
        put(ana, "copy.txt", b"Nobody" if CONTROL else b"Ms Rao")
        own, other = (ana.do("share", ana.folder / name)[0]["link"] for name in ("sources.txt", "copy.txt"))
        status, _, text = ana.attempt("unshare", ana.folder / "sources.txt")
        figure = f"`unshare` exits {status} with {text!r}"
        expect(not opened(world, own) and opened(world, other), figure)
        expect(status == 0 if CONTROL else status == 1 and "copy.txt" in text, figure)
        return figure
