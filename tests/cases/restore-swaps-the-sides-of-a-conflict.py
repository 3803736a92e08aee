"""`restore --at` gives a file the text of its conflict copy, and the copy the text of the file.

Some files have a conflict that nobody has settled. Their folder is deleted, and brought back. `undo` does the same after a thief.

Right: each file holds what it held at that moment.
CONTROL=1: the conflict copies had been deleted by then.
"""

import shutil
import time

import rig
from rig import CONTROL

NAMES = [f"desk/story-{number}.odt" for number in range(24)]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in NAMES:
            ana.write(name, b"first")
        world.settle(ana, ben)
        for name in NAMES:
            ana.write(name, b"Ana's")
            ben.write(name, b"Ben's")
        world.settle(ana, ben)
        for copy in list(ana.folder.glob("desk/*.conflict-*")) if CONTROL else ():
            copy.unlink()
        ana.do("deletions", ana.folder, "--confirm")
        then = ana.tree()
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        shutil.rmtree(ana.folder / "desk")
        ana.do("deletions", ana.folder, "--confirm")
        ana.do("restore", ana.folder / "desk", "--at", moment)
        swapped = [name for name in NAMES if ana.tree().get(name) != then[name]]
        rig.expect(not swapped, f"{len(swapped)} of {len(NAMES)} files come back with the other side's text")
        return "each is as it was"
