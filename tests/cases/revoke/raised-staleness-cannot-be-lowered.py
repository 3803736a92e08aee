"""Lowering a staleness bound waits out the raised one.

Cai's stolen laptop, an admin, raises the bound. A thief would take days, and this takes 25 s to be quick. Ana
does as the manual says, and sets it back.

Right: that takes no longer than the true bound needs.
CONTROL=1 raises it to 1 s.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        cai = join(world, ana, "cai", ["--admin"])
        settle(ana, cai)
        raised = 1 if CONTROL else 25
        cai.do("store", "check", cai.folder, "--staleness", f"{raised}s", timeout=200)

        def bounds() -> set[float]:
            return {line["staleness_s"] for line in ana.do("store", "list", ana.folder)}

        rig.wait_until(lambda: bounds() == {raised}, 30, "Ana hears of the bound")
        began = world.now()
        status, _, text = ana.attempt("store", "check", ana.folder, "--staleness", "0s", timeout=22)
        figure = f"`store check` exits {status} after {world.now() - began:.0f} s, with bounds {bounds()}: {text[-100:]}"
        rig.expect(status == 0 and bounds() == {0}, figure)
        return figure
