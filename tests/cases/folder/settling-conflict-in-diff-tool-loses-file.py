"""Settling a conflict in a two-pane diff tool, and then deleting the conflict copy, deletes the document.

Ana opens `story.txt` beside its conflict copy, as in `vimdiff` or Meld, works until the panes agree, and
saves both. Cranny merges the two equal files into one, and keeps the conflict copy's name: `story.txt`
is removed, though nobody removed it. Her `rm story.conflict-*` a few seconds later then deletes the only
copy, on every device. Right: `story.txt` stays, with the settled text.
CONTROL=1 saves only the pane of `story.txt`.
"""

import time

import rig
from rig import CONTROL

SETTLED = b"the best of both\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"draft\n")
        world.settle(ana, ben)
        ana.write("story.txt", b"ana's line\n")
        ben.write("story.txt", b"ben's line\n")
        world.settle(ana, ben)
        (copy,) = set(ana.tree()) - {"story.txt"}
        ana.start()
        ben.start()
        time.sleep(2)

        ana.write("story.txt", SETTLED)
        if not CONTROL:
            ana.write(copy, SETTLED)
        time.sleep(5)
        between = sorted(ana.tree())
        (ana.folder / copy).unlink(missing_ok=True)
        world.settle(ana, ben)
        figure = f"before the `rm` ana had {between}; in the end she has {ana.tree()}, and ben {ben.tree()}"
        rig.expect(ana.tree() == ben.tree() == {"story.txt": SETTLED}, figure)
        return figure


rig.bar(check)
