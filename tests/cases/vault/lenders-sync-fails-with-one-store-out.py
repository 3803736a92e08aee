"""A lender's `sync` waits out its timeout, says `offline` and exits 75 while one store of three is out.

Its files are saved and the others' have arrived. But a file has come of age for the vault, and that duty's error ends the pass.

Right: the pass exits 0, as on any other device, and the vault waits. CONTROL=1 has files come of age only after a day.
"""

import time

import rig
import vaults
from folders import found, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        vaults.lend(world, ana, "1d" if CONTROL else "1s")
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        time.sleep(3)
        ana.do("sync")
        world.stores[2].fail("reset")
        for number in range(3):
            put(ana, f"note-{number}.txt", b"note %d" % number)
            status, lines, _ = ana.attempt("sync", timeout=40)
            rig.expect(status == 0, f"`sync` exits {status}, and says {lines[-1]['state']} with {lines[-1]['queued']} queued")
            time.sleep(3)
        return "it syncs"
