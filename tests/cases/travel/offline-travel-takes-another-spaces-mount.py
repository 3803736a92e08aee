"""With no connection, Ben runs `travel --offline` on one space. `cranny run` starts afresh, and cannot open his other space until the stores answer.
Its mount, which was to work offline for a day, is gone with no warning.

Right: the mount goes on. CONTROL=1 leaves out the `travel`.
"""

import time

from folders import found, put
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, bar, wait_until
from world import World


@bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, leads = found(world, "ana", world.stores), world.root / "leads"
        put(ana, "tickets.txt", b"the tickets")
        ana.do("sync")
        with mounted(world, ana) as (ben, place):

            def is_readable() -> bool:
                return error_of((place / "tickets.txt").read_bytes) is None

            ben.do("create", leads, "--store", world.stores[0].url, "--staleness", "0s")
            ben.do("sync")
            wait_until(is_readable, 60, "set-up: the file")
            ben.disconnect()
            if not CONTROL:
                ben.do("travel", leads, "--offline", "--force")
            time.sleep(15)
            wait_until(is_readable, 20, "the other space's mount is gone")
        return "the mount goes on"
