"""`cranny sync` exits 0 although a colleague's document cannot be placed, and a local edit is not saved.

Ben has moved `desk` to a larger drive and left a symbolic link. Ana adds a file there, and Ben edits one.
Neither change can sync, and `status` says NEEDS ATTENTION, but `sync` exits 0, so a script never hears.
Right: `sync` "fails if it could not read, fetch or place" a document, as it does for a file in the way.
CONTROL=1 leaves `desk` where it is.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("desk/story.txt", b"draft\n")
        world.settle(ana, ben)
        if not CONTROL:
            (ben.folder / "desk").symlink_to((ben.folder / "desk").rename(world.root / "larger-drive"))
        ana.write("desk/urgent.txt", b"call me\n")
        ana.do("sync")
        ben.write("desk/story.txt", b"finished\n")

        status, _ = ben.attempt("sync")
        is_placed = (ben.folder / "desk/urgent.txt").exists()
        figure = f"`sync` exits {status}; ana's file is placed: {is_placed}"
        rig.expect(status != 0 or is_placed, figure)
        return figure


rig.bar(check)
