"""Ana removes one of two stores while it shows an empty mount point. Its disk comes back, and her `sync` sweeps it. She then revokes Ben.

Right: `revoke` says `done`, and does not wait for that store's contents to come back. CONTROL=1 keeps the disk mounted.
"""

import os

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        (leaving, _), ana = world.stores, found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "old", os.urandom(100_000))
        settle(ana, ben)
        disk = None if CONTROL else leaving.disk()
        leaving.heal(None if CONTROL else {})
        ana.do("store", "remove", ana.folder, leaving.url)
        settle(ben, ana)
        leaving.heal(disk)
        ana.do("sync")
        status, _, text = ana.attempt("revoke", "ben", "--since", "now", timeout=60 if CONTROL else 15)
        expect(status == 0, f"`revoke` exits {status}: {text}")
        return "`revoke` says `done`"
