"""A drive for content only is too full for another blob, and one blob of a film on it has rotted. An admin removes it, and revokes a laptop.

Right: `done` comes, since the home has room for all. Both wait, because bad answers count only beside a trial object, which the drive refuses.
With CONTROL=1 the drive takes puts.
"""

import os

from folders import found, join, put
from rig import CONTROL, bar, expect
from world import ABSENT, World


@bar
def check() -> str:
    with World(2) as world:
        home, drive = world.stores
        ana = found(world, "ana", [home])
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        ana.do("store", "add", ana.folder, drive.url, "--staleness", "0s", "--content-only")
        put(ana, "film", os.urandom(18_000_000))
        ana.do("sync")
        ana.do("evict", ana.folder)
        disk, apply = drive.disk(), drive.apply
        rotted = max(disk, key=lambda it: disk[it].size)
        drive.heal(disk | {rotted: disk[rotted].spoiled()})
        if not CONTROL:  # Its account is over its quota, whatever this space deletes.
            drive.apply = lambda who, method, name, body: (507, ABSENT) if len(body) > 100_000 else apply(who, method, name, body)

        removed = ana.attempt("store", "remove", ana.folder, drive.url, timeout=30)[0]
        revoked, _, text = ana.revoke(laptop, timeout=45)
        expect(revoked == 0, f"`store remove` exits {removed}, and `revoke` {revoked}: {text[:200]}")
        return "it is done"
