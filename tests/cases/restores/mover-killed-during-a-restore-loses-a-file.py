"""The only store stalls during a move, the mover is killed, and the store carries its deletion out on a backup.

The backup has only the photo's old copy, and the mover had the bytes only in memory.

Right: a move deletes a kept blob only while an intact copy stays (I6). CONTROL=1 brings the store back with its own disk.
"""

from killed_mover import expect_photo, kill_at_deletion, set_up
from rig import CONTROL, bar
from world import World


@bar
def check() -> str:
    with World(1) as world:
        (ana, dee, old), store = set_up(world), world.stores[0]
        backup = store.disk()
        kill_at_deletion(ana, dee, store, old, lambda: store.fail("frozen"))
        store.heal(None if CONTROL else backup)
        return expect_photo(ana, dee)
