"""A second `undo` with an earlier `--since` leaves the thief's edit, and takes the first `undo` for a colleague's work.

The lost laptop edits a file twice. Ana undoes from a time between the two, learns that the laptop
went missing earlier, and undoes again. That exits 0 with nothing restored: "someone has changed it since".

Right: `undo` reverses the device's edits since that time.
CONTROL=1 leaves out the first `undo`.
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
        ana.write("story.txt", HONEST)
        world.settle(ana, laptop)
        moments = []
        for text in (b"the harbour contract was fair\n", b"the harbour contract was fair, and cheap\n"):
            moments.append(int(time.time()) + 1)
            time.sleep(3)
            laptop.write("story.txt", text)
            world.settle(laptop, ana)
        if not CONTROL:
            ana.do("undo", "laptop", "--since", moments[1])
        status, _ = ana.attempt("undo", "laptop", "--since", moments[0])
        figure = f"`undo` exits {status} and says {ana.stderr[:90]!r}; ana has {ana.tree()}"
        rig.expect(ana.tree() == {"story.txt": HONEST}, figure)
        return figure
