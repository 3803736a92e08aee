"""A second `travel` exits 0, "nothing to remove", while the first one's folder still holds a document's text.

The first is interrupted at its question about an editor's swap file, exits 75, and says to run it again.
It has forgotten the space by then, so the second finds nothing, even with --delete-unsynced.
Exits 0 if `travel` exits 0 only when the folder is gone or empty. CONTROL=1: there is no first run.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop, laptop = world.found("desktop"), world.device("laptop")
        desktop.write("source.txt", b"who told us")
        invite = desktop.field("invite", "invite", desktop.folder, "--mine")
        desktop.start()
        laptop.do("join", invite, laptop.folder)
        desktop.stop()
        world.settle(desktop, laptop)
        laptop.write(".source.txt.swp", b"who told us")
        first = None if CONTROL else laptop.in_terminal("travel", "--yes", answer="\x03")[0]
        status, _ = laptop.attempt("travel", "--delete-unsynced")
        left = laptop.tree() if laptop.folder.exists() else {}
        figure = f"the first exits {first}, the second {status}; left on the laptop: {left}"
        rig.expect(status != 0 or not left, figure)
        return figure


rig.bar(check)
