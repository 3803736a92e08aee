"""`sync` leaves a colleague's file out, and tells its user to move away something that is not there.

Ana makes `plan` a folder with a file in it, while Ben edits the file `plan`. He syncs after her.

Right: one `sync` gives Ben the folder and a conflict copy of his file, and exits 0.
CONTROL=1: Ben does not edit.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

ROUNDS = 3  # two jobs of one pass must overlap, as they mostly do


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        world.median = 0.02
        for plan in (f"plan-{number}" for number in range(ROUNDS)):
            put(ana, plan, b"first")
            settle(ana, ben)
            (ana.folder / plan).unlink()
            put(ana, f"{plan}/monday", b"interviews")
            ana.do("sync")
            if not CONTROL:
                put(ben, plan, b"second")
            status, _, text = ben.attempt("sync")
            rig.expect(status == 0 and f"{plan}/monday" in tree(ben), f"`sync` exits {status} with {sorted(tree(ben))}: {text!r}")
    return "the folder arrives"
