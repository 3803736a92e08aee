"""A store's disk is not mounted for a while, and Ana's admin device finds it empty. She then goes on leave, and the disk comes back.
Ben revokes a laptop. It waits for ever for "what the store held to come back", although that has: only Ana's device can tell.

Right: `done` comes once the old contents are back and swept, or `revoke` names the device that it needs (RV11).
CONTROL=1 has Ana's device look once more.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ben, store = found(world, "ben", world.stores), world.stores[2]
        ana, laptop = join(world, ben, "anas-desk", ["--admin"]), join(world, ben, "laptop")
        put(ben, "sources.txt", b"the names")
        settle(ben, ana, laptop)
        disk = store.disk()
        store.heal({})
        ana.do("sync")
        store.heal(disk)
        for admin in [ana, ben] if CONTROL else [ben]:
            admin.attempt("check", admin.folder, "--repair")
            admin.do("sync")
        status, _, said = ben.revoke(laptop, timeout=40)
        figure = f"`revoke` exits {status}: {said[-420:]!r}"
        expect(status == 0 or "anas-desk" in said.partition("Not finished")[2], figure)
        return figure
