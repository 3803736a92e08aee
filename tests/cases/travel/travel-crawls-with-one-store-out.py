"""With one store of three answering 503, `travel` takes seconds for every save that was ever made, and removes nothing.

A laptop has made 60 saves. One store is then overloaded, and the other two are sound. `travel` asks that store for every
log entry of the space, and waits out its back-off each time, though two good copies have been read. After 45 s all
files and keys are still on the laptop. The release of format 2 took 3 s. A silent store costs more still.

Right: `travel` works while most stores answer. CONTROL=1 has that store hang up at once instead.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        for number in range(60):
            put(laptop, f"note-{number}.txt", b"%d" % number)
            laptop.do("sync")
        settle(ana, laptop)
        world.stores[0].fail("reset" if CONTROL else "refuse")
        status, _, text = laptop.attempt("travel", timeout=45)
        rig.expect(status == 0, f"`travel` exits {status}, with {len(tree(laptop))} files left: {' '.join(text.split())[:100]}")
        return "the laptop is cleared"
