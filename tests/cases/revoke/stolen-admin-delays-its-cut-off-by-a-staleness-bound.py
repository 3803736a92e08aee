"""A stolen admin declares the stores to be far staler than they are, and its own cut-off waits that out.

A thief would take days, and this takes 40 s to be quick.

Right: `cut off` comes within 30 s. CONTROL=1 raises the bound to 1 s.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop = join(world, desk, "laptop", ["--admin"])
        settle(desk, laptop)
        desk.start()
        raised = 1 if CONTROL else 40
        laptop.spawn([rig.program("cranny"), "--home", laptop.home, "store", "check", laptop.folder, "--staleness", f"{raised}s"])

        def has_heard() -> bool:
            return all(line["staleness_s"] == raised for line in desk.do("store", "list", desk.folder))

        rig.wait_until(has_heard, 400, "the desk hears of the bound")
        lines = desk.attempt("revoke", "laptop", "--since", "1h", "--until", "cut-off", timeout=30)[1]
        rig.expect("cut-off" in states(lines), f"after 30 s `revoke` has said {states(lines)}")
        return "it is cut off"
