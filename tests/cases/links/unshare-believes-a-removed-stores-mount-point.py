"""The disk of a link's store is not mounted, and Ana removes that store, which ends the link in the empty folder. Her device then finds the
place blank, and would hold back a revocation's `done`. `unshare` says `done` all the same. Once the disk is mounted, the link gives the document.

Right: `unshare` waits, or the link opens nothing (LK5). CONTROL=1 leaves the disk mounted.
"""

from folders import found, opened, put
from rig import CONTROL, bar, expect
from spaces import states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        old, ana = world.stores[0], found(world, "ana", world.stores)
        put(ana, "sources.txt", b"the names")
        link = ana.do("share", ana.folder / "sources.txt")[0]["link"]
        ana.do("sync")
        disk = old.disk()
        old.heal(None if CONTROL else {})
        ana.attempt("store", "remove", ana.folder, old.url, timeout=40)
        status, lines, _ = ana.attempt("unshare", ana.folder / "sources.txt", timeout=20)
        old.heal(None if CONTROL else disk)
        text = opened(world, link)
        figure = f"`unshare` exits {status} and says {states(lines)}; the link then gives {text!r}"
        expect(status or text is None, figure)
        return figure
