"""Ana's job for a first revocation ends after Ben's for a second, which she has asked for too. A blob under the second device's keys
is back on a store after Ben's look, and Ana's request for it is slow.

Right: the end of her own job does not stand for her look at Ben's, so she says no `done` before that blob is gone.
CONTROL=1 brings nothing back.
"""

import re
from functools import partial

from overlaps import FILE_BYTES, Overlap
from rig import CONTROL, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(4) as world:
        moves = Overlap(world)
        moves.begin_first()
        moves.wait_for_look()
        disks = {store: store.disk() for store in world.stores}
        moves.begin_second()
        moves.revoke(moves.ana, moves.second)
        moves.wait_for(moves.ben, "markers deleted")
        # Only her look is to ask for it, and not her work as a helper or her check of the archive.
        photos = {name for disk in disks.values() for name, state in disk.items() if state.size > FILE_BYTES}
        back = min(photos - {it.name for it in list(world.requests) if it.who == "ana"})
        moves.holds = lambda who, method, name: (who, method, name) == ("ana", "GET", back)
        moves.wait_for(moves.ana, "emptied", 3)
        moves.let_ana_end_her_job()
        wait_until(lambda: any(haul["admin"] == "ben" for haul in moves.hauls), 120, "setting up: Ben says no `done`")
        for store, disk in disks.items():
            if back in disk and not CONTROL:
                world.in_loop(partial(store.states.update, {back: [disk[back]]}))
        moves.wait_for(moves.ana, "stage=Done")
        wait_until(lambda: len(moves.hauls) > 1, 120, "the first revocation waits for the second's look")
        said = set(re.findall(r"device=(\w+) stage=Done", "\n".join(moves.logs["ana"])))
        expect(len(said) == 1, "Ana says `done` of the second device before her look is answered")
        moves.let_ana_look()
        moves.expect_done(3)
        return moves.expect_whole()
