"""`undo` says "Restored" and exits 0, while the file holds a thief's text and nothing names it.

The lost laptop edits a file, a colleague renames it, and the laptop edits it again. Only the last run of
the laptop's versions is judged, so `undo` goes back to the renamed one, which has the first forged text.

Right: its edits are reversed, or the file "is left alone and named".
CONTROL=1 leaves out the second edit.
"""

import time

import rig
from rig import CONTROL

HONEST = b"the harbour contract was rigged\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        laptop = world.join(ana, "laptop")
        ana.write("draft.txt", HONEST)
        world.settle(ana, laptop)
        lost_at = int(time.time()) + 1
        time.sleep(3)
        laptop.write("draft.txt", b"the harbour contract was fair\n")
        world.settle(laptop, ana)
        (ana.folder / "draft.txt").rename(ana.folder / "final.txt")
        world.settle(ana, laptop)
        if not CONTROL:
            laptop.write("final.txt", b"the harbour contract was fair, and cheap\n")
            laptop.do("sync")
        status, lines = ana.attempt("undo", "laptop", "--since", lost_at)
        is_named = "draft.txt" in ana.stderr or "final.txt" in ana.stderr
        figure = f"`undo` exits {status} and says {lines}; it warns of the file: {is_named}; ana has {ana.tree()}"
        rig.expect(HONEST in ana.tree().values() or is_named or status != 0, figure)
        return figure
