"""A device that joined while one home store was out cannot be cut off while either of the others is, for good.

Its first pickup lies on those two alone, and either opens it. The third store returns, and the pickup moves to all three.

Right: `cut off` comes within 30 s of reaching most home stores. CONTROL=1 has all three up at the join.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        if not CONTROL:
            world.stores[2].fail("reset")
        laptop = join(world, ana, "laptop")
        world.stores[2].heal()
        settle(ana, laptop)
        world.stores[0].fail("reset")
        _, lines, text = ana.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=35)
        rig.expect("cut-off" in states(lines), f"after 35 s it is still pending: {' '.join(text.split())[-250:]}")
        return "it is cut off"
