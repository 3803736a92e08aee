"""Every store goes back to the middle of a first revocation's move, just as a second one's helpers delete. The first has yet to end,
and the second deletes only under the later keys, so its deletions hit the only copies of some files.

Right: no file is lost, and neither lost device's keys fetch anything from its `done` on. CONTROL=1 restores nothing.
"""

from overlaps import BLOBS, Overlap
from rig import CONTROL, bar, expect
from world import State, World


@bar
def check() -> str:
    with World(4) as world:
        moves = Overlap(world)
        backups: list[dict[str, list[State]]] = []

        def back_up() -> None:
            backups.extend({name: states[-1:] for name, states in store.states.items()} for store in world.stores)

        def restore() -> None:
            for store, backup in zip(world.stores, backups, strict=True):
                store.states = store.states if CONTROL else backup

        oldest = moves.blobs()
        moves.at_deletion(world.devices, oldest, 2 * BLOBS, back_up)
        moves.begin_first()
        moves.wait_for_look()
        restored = moves.at_deletion(world.devices, moves.blobs() - oldest, BLOBS, restore)
        moves.begin_second()
        expect(restored.wait(120), "setting up: the second move deletes nothing")
        moves.let_ana_look()
        moves.expect_done(2)
        return moves.expect_whole()
