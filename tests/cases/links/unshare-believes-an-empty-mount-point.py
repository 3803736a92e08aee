"""The disk of a link's store is not mounted, so its server shows an empty folder. Ana's `sync` has found that, and would hold back a revocation's `done`.
Her `unshare` says `done` all the same. Once the disk is back, the link gives the document.

Right: `unshare` waits, or the link opens nothing (LK5). CONTROL=1 leaves the store mounted.
"""

from folders import found, opened, put
from rig import CONTROL, bar, expect
from spaces import states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        put(ana, "sources.txt", b"the names")
        ana.do("sync")
        link = next(line["link"] for line in ana.do("share", ana.folder / "sources.txt") if "link" in line)
        disk = store.disk()
        if not CONTROL:
            store.heal({})
        ana.do("sync")
        status, lines, _ = ana.attempt("unshare", ana.folder / "sources.txt")
        if not CONTROL:
            store.heal(disk)
        text = opened(world, link)
        figure = f"`unshare` exits {status} and says {states(lines)}; the link then gives {text!r}"
        expect("done" not in states(lines) or text is None, figure)
        return figure
