"""`restore --at --remove-newer` of a whole space deletes, for everyone, a file that was there at that moment and is unchanged.

It lay in a folder that the restoring device ignores, and has been moved out since. So it counts as newer, and is
not put back either.

Right: a file that was in the space then is there afterwards, under either name.
CONTROL=1: the folder is not ignored.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write(".crannyignore", b"build/\n" if CONTROL else b"archive/\n")
        ana.write("archive/interview.txt", interview := b"what she said\n")
        ana.write("desk/story.txt", b"the story\n")
        world.settle(ana, ben)
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        (ana.folder / "archive/interview.txt").rename(ana.folder / "desk/interview.txt")
        world.settle(ana, ben)
        status, _ = ben.attempt("restore", ben.folder, "--at", moment, "--remove-newer")
        ana.do("sync")
        figure = f"`restore` exits {status}, and ana has {sorted(ana.tree())}"
        rig.expect(interview in ana.tree().values(), figure)
        return figure
