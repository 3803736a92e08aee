"""Files that the overwrite brake holds are published, unconfirmed, when `cranny run` starts again.

Ransomware turns 35 files into noise within a few seconds. The first 15 pass, and `status` lists 20
under `overwrite-brake`. The user reboots. The new `run` counts only 20, and replaces those documents
with noise on every device. Right: they stay held until `cranny deletions --confirm` or `--undo`.
CONTROL=1 leaves out the restart.
"""

import os
import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        files = {f"story-{n:02}.txt": b"The harbour master said %d.\n" % n * 100 for n in range(35)}
        paths = list(files)
        for path, data in files.items():
            ana.write(path, data)
        world.settle(ana, ben)
        ana.start()
        ben.start()
        time.sleep(2)

        def sound() -> int:
            return sum(data == files.get(path) for path, data in ben.tree().items())

        def held() -> int:
            return sum(one["cause"] == "overwrite-brake" for one in ana.field("waiting", "status"))

        for path in paths[:15]:
            ana.write(path, os.urandom(3000))
        rig.wait_until(lambda: sound() == 20, 30, "the first 15 overwrites")
        for path in paths[15:]:
            ana.write(path, os.urandom(3000))
        time.sleep(3)
        before = held()
        rig.expect(before >= 15, f"the brake holds {before} files")

        if not CONTROL:
            ana.stop()
            ana.start()
        time.sleep(10)
        figure = f"{before} were held; now {held()} are, and ben has {sound()} sound files"
        rig.expect(sound() >= before, figure)
        return figure


rig.bar(check)
