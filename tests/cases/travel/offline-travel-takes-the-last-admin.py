"""The only admin runs `travel`, which refuses since nobody could let it back in. With `--offline` it exits 0, and tells its user to revoke it from
another device. No admin is left to do that or to let it back in, and nothing names the kit.

`--offline` does refuse for a lender and for a signpost that is owed.

Right: only `--force` goes ahead (DV9). CONTROL=1 has a second admin.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", ["--admin"] if CONTROL else [])
        put(ana, "sources.txt", b"the names")
        settle(ana, ben)
        ana.disconnect()
        status, _, said = ana.attempt("travel", "--offline")
        invited = ben.attempt("invite", ben.folder, "--member", "owner-of-ana")[0]
        figure = f"`travel --offline` exits {status}, and an invite for her return exits {invited}: {said[:150]!r}"
        expect(status != 0 or invited == 0, figure)
        return figure
