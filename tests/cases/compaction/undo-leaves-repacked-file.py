"""`undo` leaves a lost device's file, blames a colleague and exits 0, because a compaction repacked it.

The lost laptop plants a file, in one save with others that it then deletes. The history period passes,
and the admin's compaction, which `run` also does by itself, repacks the file. Nobody has changed it.

Right: `undo` reverses the device's new files, and a repack is no edit.
CONTROL=1: the other files are too small to be worth a repack.
"""

import os
import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana", "--history", "1s")
        laptop = world.join(ana, "laptop")
        lost_at = int(time.time()) + 1
        time.sleep(3)
        others = [f"other-{number}.bin" for number in range(16)]
        laptop.write("planted.bin", os.urandom(40_000))
        for path in others:
            laptop.write(path, os.urandom(10 if CONTROL else 40_000))
        world.settle(laptop, ana)
        for path in others:
            (laptop.folder / path).unlink()
        world.settle(laptop, ana)
        time.sleep(3)
        repacked = ana.field("files_repacked", "compact", ana.folder)
        status, _ = ana.attempt("undo", "laptop", "--since", lost_at)
        figure = f"{repacked} repacked; `undo` exits {status}, says {ana.stderr[:90]!r}, and leaves {sorted(ana.tree())}"
        rig.expect(not ana.tree(), figure)
        return figure
