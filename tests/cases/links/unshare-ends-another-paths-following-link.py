"""`unshare` of one file silently ends the `--follow` link of another path, for good, and the other way round.

latest.txt has a following link. January's text is filed away as january.txt, a new latest.txt is written, and january.txt gets a link
of its own. Ending either link ends both: requests go by document, and a following link keeps the one it began with.

Right: only the named path's link ends. CONTROL=1: January's text is copied away, and not moved.
"""

import shutil

import rig
from folders import found, opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "latest.txt", b"January")
        following = ana.do("share", ana.folder / "latest.txt", "--follow")[0]["link"]
        (shutil.copy if CONTROL else shutil.move)(ana.folder / "latest.txt", ana.folder / "january.txt")
        ana.do("sync")
        put(ana, "latest.txt", b"February's is another text")
        ana.do("sync")
        ana.do("share", ana.folder / "january.txt")
        expect(opened(world, following) == b"February's is another text", "setting up: the link does not follow")
        status, lines, text = ana.attempt("unshare", ana.folder / "january.txt")
        figure = f"`unshare january.txt` exits {status} with {lines} {text!r}; latest.txt's link gives {opened(world, following)!r}"
        expect(status == 0 and opened(world, following), figure)
        filed = ana.do("share", ana.folder / "january.txt")[0]["link"]
        ana.attempt("unshare", ana.folder / "latest.txt")
        expect((opened(world, following), opened(world, filed)) == (None, b"January"), "`unshare latest.txt` ends the wrong links")
        return figure
