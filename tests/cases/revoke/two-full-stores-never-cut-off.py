"""Two of three stores are full, so the lost laptop's last write lies on the third alone. It must be cut off all the same.

CONTROL=1 leaves the stores room.
"""

import rig
from faults import fill
from folders import found, join, put, settle
from rig import CONTROL
from world import World


def check() -> str:
    for spared in range(3):
        with World(3) as world:
            ana = found(world, "ana", world.stores)
            laptop = join(world, ana, "laptop")
            settle(ana, laptop)
            for store in [] if CONTROL else [store for store in world.stores if store.index != spared]:
                fill(store)
            put(laptop, "later.txt", b"queued")
            laptop.attempt("sync", timeout=3)
            _, lines, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=30)
            rig.expect({"cut-off", "done"} & {line.get("state") for line in lines}, f"still pending after 30 s: {text[-200:]}")
            rig.expect(laptop.attempt("ls", laptop.folder, timeout=5)[0] != 0, "the laptop still opens the space")
    return "the laptop is cut off, whichever store has room"


rig.bar(check)
