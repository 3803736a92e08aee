"""Ben has a shell in one space's mount, and runs `travel` on another. `cranny run` starts afresh and mounts anew, so the shell can save nothing more.

What root saves at the mount's path in that moment lies in the bare directory, never syncs, and keeps the mount from coming back.

Right: the shell goes on. CONTROL=1 leaves out the `travel`.
"""

import os
import time

from folders import found
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, leads = found(world, "ana", world.stores), world.root / "leads"
        with mounted(world, ana) as (ben, place):
            ben.do("create", leads, "--store", world.stores[0].url, "--staleness", "0s")
            ben.do("sync")
            shell = os.open(place, os.O_PATH)
            if not CONTROL:
                ben.do("travel", leads, "--force")
            time.sleep(15)
            error = error_of(lambda: os.close(os.open("draft.txt", os.O_CREAT | os.O_WRONLY, dir_fd=shell)))
            os.close(shell)
            expect(error is None, f"the shell's save fails: {os.strerror(error or 0)}")
        return "the shell goes on"
