"""Two helpers are frozen as they delete for a first revocation. One wakes when a second one's job has begun beside it, and the
other after both are `done`. Each goes on with what it had decided.

Right: no file is lost, and neither lost device's keys fetch anything from its `done` on. CONTROL=1 freezes nobody.
"""

from overlaps import Overlap
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        moves = Overlap(world)
        (early, late), old = moves.crew[:2], moves.blobs()
        frozen = [moves.at_deletion([it.name], old, 3, (lambda: None) if CONTROL else it.freeze) for it in (early, late)]
        moves.begin_first()
        expect(all(it.wait(120) for it in frozen), "setting up: a helper deletes nothing")
        moves.begin_second()
        early.thaw()
        moves.wait_for(moves.ben, "emptied", 2)
        moves.let_ana_look()
        moves.expect_done(2)
        late.thaw()
        moves.wait_for(late, "emptied", 2)
        late.do("sync")
        return moves.expect_whole()
