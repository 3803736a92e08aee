"""The only store stalls for longer than a request waits, comes back with a backup, and carries out a deletion that the move gave up on.

The move drops a blob's bytes when its deletion fails, though a deletion that got no answer may still take effect. The backup has only
the old copy. The revocation ends with `done`.

Right: a move deletes a kept blob only while an intact copy stays (I6). CONTROL=1 brings the store back with its own disk.
"""

import time

from copies import blobs, save_photos
from folders import found, join, tree
from rig import CONTROL, bar, expect
from world import State, World, thread

STALL_S = 45


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee = join(world, ana, "dee")
        photos = save_photos(ana, 6)
        ana.do("evict", ana.folder)
        old, backups = blobs(store), [store.disk()]

        def come_back(backup: dict[str, State]) -> None:
            time.sleep(STALL_S)
            store.heal(None if CONTROL else backup)

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in old and backups:
                store.fail("frozen")
                thread(come_back, backups.pop())
            return 0

        store.retry_after = watch
        lines = ana.revoke(dee, timeout=120)[1]
        ana.attempt("check", "--repair", ana.folder, timeout=20)
        ana.attempt("follow", ana.folder, timeout=20)
        figure = f"`revoke` ends at {lines[-1].get('state')}, and {len(tree(ana))} of {len(photos)} photos can be fetched"
        expect(tree(ana) == photos, figure)
        return figure
