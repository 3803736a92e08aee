"""The store that stays goes back to a whole backup as `store remove` ends, and no device or kit opens the space again.

Ana adds a store, backs it up, and removes her first. The new store says 503 to one of the last deletions, and is back a second later
with the backup. The deletion is repeated, and takes the old keys' commit. The new keys' commit and Ana's new pickup are not in the backup.

Right: Ana or the kit, with any of its signposts, still gets the photos. CONTROL=1 brings the store back with its own disk.
"""

from copies import LARGE, keep_signposts, save_photos, try_kit
from folders import found, tree
from rig import CONTROL, bar, expect
from world import World

COMMIT_BYTES_MIN = 2000  # markers and this space's log entries are smaller


@bar
def check() -> str:
    with World(2) as world:
        leaves, stays = world.stores
        ana = found(world, "ana", [leaves])
        photos = save_photos(ana, 3)
        ana.do("evict", ana.folder)
        keep_signposts(world, ana.do("store", "add", ana.folder, stays.url, "--staleness", "0s"))
        ana.do("sync")
        records = {name for name, state in stays.disk().items() if COMMIT_BYTES_MIN < state.size < LARGE}
        backups, kit_before = [{name: list(states) for name, states in stays.states.items()}], world.kit

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            # The move has deleted the commit once, and it goes again with the markers.
            if method != "DELETE" or name not in records or stays.states[name][-1].value or not backups:
                return 0
            backup = backups.pop()
            stays.states = stays.states if CONTROL else backup
            return 1

        stays.retry_after = watch
        status, lines, _ = ana.attempt("store", "remove", ana.folder, leaves.url)
        keep_signposts(world, lines)
        ana.attempt("follow", ana.folder, timeout=20)
        counts = [len(tree(ana))]
        for name, world.kit in ("latest", world.kit), ("earlier", kit_before):
            counts.append(len(try_kit(world, name)[1]))
        figure = f"`store remove` exits {status}. Ana, the latest kit and the one before get {counts} of {len(photos)} photos"
        expect(len(photos) in counts, figure)
        return figure
