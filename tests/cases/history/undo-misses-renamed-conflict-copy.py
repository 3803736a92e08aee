"""`undo` neither reverses nor names a thief's edit, once a colleague has renamed its conflict copy.

Ana and the lost laptop edit one file at once, and Ana gives the conflict copy a name of its own. That ends
the version in the first document, so `undo` takes the edit for undone. It says nothing of
that file, while the thief's text is in the folder under an honest name.

Right: the edit is reversed, or the file "is left alone and named".
CONTROL=1: she leaves the copy's name as it is.
"""

import time

import rig
from rig import CONTROL

FORGED = b"the harbour contract was fair\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        laptop = world.join(ana, "laptop")
        # Which side becomes the copy is chance.
        for number in range(12):
            ana.write(f"story-{number}.doc", b"a first draft\n")
        world.settle(ana, laptop)
        lost_at = int(time.time()) + 1
        time.sleep(3)
        for number in range(12):
            laptop.write(f"story-{number}.doc", FORGED)
        laptop.do("sync")
        for text in (b"a second draft\n", b"the harbour contract was rigged\n"):
            for number in range(12):
                ana.write(f"story-{number}.doc", text)
            ana.do("sync")
        copies = [path for path, data in ana.tree().items() if ".conflict-" in path and data == FORGED]
        rig.expect(copies, "setting up: no conflict copy has the laptop's text")
        if not CONTROL:
            (ana.folder / copies[0]).rename(ana.folder / "other-angle.doc")
        ana.do("sync")
        status, _ = ana.attempt("undo", "laptop", "--since", lost_at)
        forged = [path for path, data in ana.tree().items() if data == FORGED]
        is_named = any(name in ana.stderr for name in ("other-angle.doc", copies[0].split(".")[0] + ".doc"))
        figure = f"`undo` exits {status}; the thief's text is in {forged}; it warns of the file: {is_named}"
        rig.expect(not forged or is_named or status != 0, figure)
        return figure
