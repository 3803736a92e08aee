"""A device that left a removed store under the last release cannot be cut off once that store is off, although it has upgraded since.

Every device syncs with this program, and then the admin, as docs/stores.md asks before a removed store is switched off.

Right: nothing waits for the store after that. CONTROL=1 has the laptop upgrade before the removal.
"""

from folders import found, join, settle, use_program
from rig import CONTROL, bar, expect, program, release
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, leaves = found(world, "ana", world.stores), world.stores[0]
        laptop = join(world, ana, "laptop")
        use_program(laptop, program("cranny") if CONTROL else release(2))
        ana.do("store", "remove", ana.folder, leaves.url, timeout=120)
        settle(laptop, ana)
        use_program(laptop, program("cranny"))
        settle(laptop, ana)
        leaves.fail("reset")
        state = ana.attempt("revoke", laptop.name, "--since", "now", timeout=45)[1][-1].get("state")
        figure = f"`revoke` ends at {state}"
        expect(state == "done", figure)
        return figure
