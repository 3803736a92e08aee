"""The steps for a taken laptop, typed as they stand, leave the thief's edit in place and report no change.

The page gives `--since 2h` to `revoke`, has its reader wait for `done`, and then gives the same words to `exposure` and `undo`.
Those then mean a later moment. Here hours are seconds.

Right: `undo` takes the edit back, or says that the revocation named an earlier moment.
CONTROL=1: each command is given the moment itself.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        desktop.write("story.txt", b"the story")
        world.settle(desktop, laptop)
        time.sleep(4)
        lost = int(time.time())
        time.sleep(2)
        laptop.write("story.txt", b"the thief's text")
        world.settle(laptop, desktop)
        ago = int(time.time()) - lost + 1
        since = lost if CONTROL else f"{ago}s"
        desktop.do("revoke", "laptop", "--since", since)
        time.sleep(ago + 3)
        status, _ = desktop.attempt("undo", "laptop", "--since", since)
        figure = f"`undo` exits {status}, says {desktop.stderr!r}, and leaves {desktop.tree()}"
        rig.expect(status or desktop.tree() == {"story.txt": b"the story"}, figure)
        return figure
