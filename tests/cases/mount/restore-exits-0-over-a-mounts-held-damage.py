"""`restore FOLDER --at` exits 0 and brings nothing back, if the damage was done in the mount and the brake holds it.

Ben removes a folder of 30 files in his mount, and takes the space back to before that. HOW=noise overwrites them instead.

Right: the mount shows the files as they were, or the command fails and points to `cranny deletions`.
CONTROL=1 damages only five files, which no brake holds.
"""

import os
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for number in range(30):
            put(ana, f"desk/{number}.txt", b"note %d\n" % number * 100)
        with mounted(world, ana) as (ben, place):
            before = agree(ben, place, ana)
            time.sleep(2)
            moment = int(time.time())
            time.sleep(2)
            for file in list((place / "desk").iterdir())[: 5 if CONTROL else 30]:
                if os.environ.get("HOW") == "noise":
                    file.write_bytes(os.urandom(900))
                else:
                    file.unlink()
            ben.attempt("sync")
            status = ben.attempt("restore", ben.folder, "--at", moment)[0]
            time.sleep(2)
            now = shown(place)
            lacking = [path for path in before if now.get(path) != before[path]]
            figure = f"`restore` exits {status}, and {len(lacking)} files in the mount are not as they were"
            expect(status or not lacking, figure)
            return figure
