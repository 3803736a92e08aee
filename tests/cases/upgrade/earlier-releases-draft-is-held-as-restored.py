"""Release 0.3.0 leaves a draft in a mount's spool, and has since saved that file from the folder. No backup is restored.

Right: the next release saves the draft, and keeps both sides with no question. CONTROL=1 uses one release throughout.
"""

import os
import time

import rig
from folders import put, use_program
from mounts import agree, mounted, need_fuse, restart, shown
from releases import everyone_on
from rig import CONTROL, expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world, everyone_on(rig.program("cranny") if CONTROL else rig.need("cranny-0.3.0")):
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, "story", b"\0first")
            agree(ben, place, ana)
            draft = os.open(place / "story", os.O_WRONLY | os.O_SYNC)
            os.write(draft, b"\0in the mount")
            put(ben, "story", b"\0in the folder")
            wait_until(lambda: shown(ana.folder) != {"story": b"\0first"}, 60, "setting up: the folder's save")
            ben.do("pause")
            time.sleep(3)
            use_program(ben, rig.program("cranny"))
            restart(ben, place)
            ben.do("resume")
            expect(set(agree(ben, place, ana).values()) == {b"\0in the mount", b"\0in the folder"}, "a side is gone")
            return "both sides are saved"
