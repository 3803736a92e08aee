"""`undo` puts old files back over the names of a colleague's newer ones, exits 0, and names no clash.

The thief deletes some stories. Ana sees that they are gone and writes each anew. After `undo`, the names hold
the old text, and her work has become conflict copies.

Right: "A file that someone else has changed since is left alone and named." Each name still holds Ana's text.
CONTROL=1: the thief empties the files instead.
"""

import time

import rig
from rig import CONTROL

NAMES = [f"story-{number}.txt" for number in range(18)]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in NAMES:
            ana.write(name, b"last week's draft")
        world.settle(ana, ben)
        time.sleep(2)
        since = int(time.time())
        time.sleep(2)
        for name in NAMES:
            ben.write(name, b"") if CONTROL else (ben.folder / name).unlink()
        world.settle(ben, ana)
        for name in NAMES:
            ana.write(name, b"today's story")
        ana.do("sync")
        status, _ = ana.attempt("undo", "ben", "--since", since)
        displaced = [name for name in NAMES if ana.tree().get(name) != b"today's story"]
        rig.expect(not displaced, f"`undo` exits {status}, and {len(displaced)} of Ana's {len(NAMES)} files have the old text")
        return "her files are left alone"
