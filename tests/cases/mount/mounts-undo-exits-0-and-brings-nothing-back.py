"""`cranny deletions --undo` just after a mass deletion in a mount exits 0, and brings nothing back.

Ben deletes 30 files in his mount, and a script or a key binding runs `cranny deletions --undo` within 0.7 s of the last. The command
finds nothing held, then holds all 30 itself, and exits 0 with "0 undone". The files are still missing.

Right: it brings them back, or fails because they are not in place (CM8, MT6). CONTROL=1 waits two seconds first.
"""

import shutil
import time

import rig
from folders import found, put
from mounts import mounted, need_fuse, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        for number in range(30):
            put(ana, f"desk/{number}.txt", b"%d" % number)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            whole = shown(place)
            shutil.rmtree(place / "desk")
            time.sleep(2 if CONTROL else 0)
            status, lines, _ = ben.attempt("deletions", ben.folder, "--undo")
            lacking = whole.keys() - shown(place).keys()
            expect(status != 0 or not lacking, f"`--undo` exits 0 with {lines}, and the mount lacks {len(lacking)} paths")
            return f"`--undo` exits {status} with {lines}"
