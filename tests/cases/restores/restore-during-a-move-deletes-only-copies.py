"""The only store goes back to a backup while a revocation moves its files, and the move deletes their only copies.

The store says 503 to the deletion of an old copy, and is back a second later without the new one. The store client sends the
deletion again by itself. The backup was whole, and the move ends with `done`.

Right: a move deletes a kept blob only while an intact copy stays (I6). CONTROL=1 brings the store back with its own disk.
"""

from copies import blobs, save_photos
from folders import found, join, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee = join(world, ana, "dee")
        photos = save_photos(ana, 6)
        ana.do("evict", ana.folder)
        old, backups = blobs(store), [{name: list(states) for name, states in store.states.items()}]

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method != "DELETE" or name not in old or not backups:
                return 0
            backup = backups.pop()
            store.states = store.states if CONTROL else backup
            return 1

        store.retry_after = watch
        lines = ana.revoke(dee, timeout=90)[1]
        ana.attempt("check", "--repair", ana.folder, timeout=40)
        ana.attempt("follow", ana.folder, timeout=30)
        figure = f"`revoke` ends at {lines[-1].get('state')}, and {len(tree(ana))} of {len(photos)} photos can be fetched"
        expect(tree(ana) == photos, figure)
        return figure
