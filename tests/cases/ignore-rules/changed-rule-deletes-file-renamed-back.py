"""A file that is renamed back, or taken out of the trash, is deleted everywhere if `.crannyignore` changed too.

Ana renames `final.txt` back to `story.txt`, puts a deleted file back, and adds `*.log` to her rules. Any
change of the rules has every unrecorded file judged as at a join, not only those that it uncovers. Both
pass for old copies and are removed, and the deletion of `final.txt` is published. `sync` exits 0.

Right: no device deletes a file that no user removed.
CONTROL=1 leaves the rules alone.
"""

import time

import rig
from rig import CONTROL

FILES = {"story.txt": b"the story\n", "notes.txt": b"the notes\n"}


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for path, data in FILES.items():
            ana.write(path, data)
        world.settle(ana, ben)
        renamed = (ana.folder / "story.txt").rename(ana.folder / "final.txt")
        trashed = (ana.folder / "notes.txt").rename(world.root / "trash")
        world.settle(ana, ben)

        renamed.rename(ana.folder / "story.txt")
        trashed.rename(ana.folder / "notes.txt")
        if not CONTROL:
            ana.write(".crannyignore", b"*.log\n")
        time.sleep(1)
        status, _ = ana.attempt("sync")
        world.settle(ana, ben)
        figure = f"`sync` exits {status}; ana has {sorted(ana.tree())}, and ben {sorted(ben.tree())}"
        rig.expect(ana.tree() == ben.tree() == FILES, figure)
        return figure
