"""`restore --at` gives a file the text of its conflict copy, and the copy the text of the file.

Some files have a conflict that nobody has settled. Their folder is deleted, and brought back. `undo` does the same after a thief.
Then only the copies are deleted, and brought back.

Right: each file holds what it held at that moment.
CONTROL=1: the conflict copies had been deleted by then.
"""

import os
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
        for gone in ("desk", "desk/*.conflict-*"):
            for one in list(ana.folder.glob(gone)):
                (shutil.rmtree if one.is_dir() else os.unlink)(one)
            ana.do("deletions", ana.folder, "--confirm")
            ana.do("restore", ana.folder / "desk", "--at", moment)
            now = ana.tree()
            swapped = [name for name in NAMES if now.get(name) != then[name]]
            rig.expect(not swapped, f"after deleting {gone}, {len(swapped)} of {len(NAMES)} files have the other side's text")
            rig.expect(sorted(now.values()) == sorted(then.values()), f"after deleting {gone}, the folder has {now}")
        return "each is as it was"
