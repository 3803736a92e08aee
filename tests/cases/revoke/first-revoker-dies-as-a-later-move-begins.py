"""Ana is killed before the look that ends her revocation, when Ben's job for a second one has begun. Its helpers delete only under
the later keys. One of the oldest blobs is back on the stores by then.

Right: Ben's look finds it, so that no file is lost and neither `done` is false. CONTROL=1 kills nobody, and touches no blob.
"""

from functools import partial

from overlaps import Overlap
from rig import CONTROL, bar, present
from world import World


@bar
def check() -> str:
    with World(4) as world:
        moves = Overlap(world)
        backups, oldest = [store.disk() for store in world.stores], moves.blobs()
        moves.begin_first()
        moves.begin_second()
        if not CONTROL:
            moves.ana.kill()
            back = min(oldest)
            for store, backup in zip(world.stores, backups, strict=True):
                if back in backup:
                    world.in_loop(partial(store.apply, "network", "PUT", back, present(backup[back].value)))
        moves.revoke(moves.ben, moves.first)
        moves.let_ana_look()
        moves.expect_done(3 if CONTROL else 2)
        if not CONTROL:
            moves.start(moves.ana)
        moves.revoke(moves.ana, moves.first)
        moves.expect_done(4 if CONTROL else 3)
        return moves.expect_whole()
