"""A helper is frozen with its deletions for a first revocation on their way. When a second one's job has begun, every store goes back
to before both, and the deletions land. The helper wakes only after both are `done`, with some last copies in its escrow.

Right: it puts those back, so that no file is lost, and neither lost device's keys fetch anything. CONTROL=1 restores nothing.
"""

from killed_mover import kept_copies
from overlaps import Overlap
from rig import CONTROL, after, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(4) as world:
        moves = Overlap(world)
        sleeper, oldest, backups = moves.crew[0], moves.blobs(), [store.disk() for store in world.stores]
        moves.begin_first()
        moves.holds = lambda who, method, name: (who, method) == (sleeper.name, "DELETE") and name in oldest
        expect(moves.at_deletion([sleeper.name], oldest, 30, sleeper.freeze).wait(120), "setting up: the helper deletes nothing")
        moves.begin_second()

        def restore() -> None:
            for store, backup in zip(world.stores, backups, strict=True):
                store.states = store.states if CONTROL else {name: [state] for name, state in backup.items()}
            moves.release()
            for store in world.stores:  # A stale answer would let another helper rescue them.
                store.states = {name: states[-1:] for name, states in store.states.items()}

        world.in_loop(restore)
        moves.expect_done(2)
        sleeper.thaw()
        wait_until(lambda: after(1) and not kept_copies(sleeper), 180, "the helper's escrow does not empty")
        sleeper.do("sync")
        expect(CONTROL or moves.count(sleeper, "put again from its mover's disk"), "setting up: the helper has no last copy")
        return moves.expect_whole()
