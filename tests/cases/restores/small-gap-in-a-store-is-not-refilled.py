"""A store that goes back to a backup from one save ago is given that save by the admin's next `sync`.

Many files are saved before the gap and after it, so a look at a sample of the blobs or at the log's end would miss it.

Right: "An admin's `sync` or `run` refills a store that was wiped or restored" (CHANGELOG.md). CONTROL=1 brings the store
back empty.
"""

from copies import blobs, save_photos
from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        save_photos(ben, 60)
        # The admin's last look is before the backup, or between that and the restore.
        for store, looks_between in zip(world.stores, [False, True, False], strict=True):
            ana.do("sync")
            backup = store.disk()
            save_photos(ben, 1, f"gap-{store.index}")
            if looks_between:
                ana.do("sync")
            whole = blobs(store)
            store.heal({} if CONTROL else backup)
            save_photos(ben, 2, f"later-{store.index}")
            ana.do("sync")
            expect(whole <= blobs(store), f"store {store.index} still lacks {len(whole - blobs(store))} blobs")
        bad_copies = ana.attempt("check", ana.folder)[1][-1]["bad_copies"]
        expect(bad_copies == 0, f"`check` finds {bad_copies} bad copies")
        return "each gap is filled by one `sync`"
