"""A store that goes back to a backup is never refilled if only deletions and renames were saved since.

Those are log entries with no blob, and an admin's look asks only for the marker and for blobs. So every `sync` says `SAFE`
with no warning. Once each store has had such a mishap, however far apart, the saved changes are on none, and the kit brings
back the deleted file.

Right: "An admin's `sync` or `run` refills a store that was wiped or restored, and `status` says so until it has"
(CHANGELOG.md). CONTROL=1 brings each store back empty instead.
"""

from copies import keep_signposts, save_photos, try_kit
from folders import found, join, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        save_photos(ana, 3)
        settle(ana, ben)
        backups = [store.disk() for store in world.stores]
        (ben.folder / "photo-0.jpg").unlink()
        (ben.folder / "photo-1.jpg").rename(ben.folder / "cover.jpg")
        ben.do("sync")
        ana.do("sync")
        for store, backup in zip(world.stores, backups, strict=True):
            store.heal({} if CONTROL else backup)
            for _ in range(3):
                keep_signposts(world, ana.do("sync"))
        status, (_, files, _) = ana.do("status")[0], try_kit(world, "spare")
        figure = f"{sorted(tree(ana))} is {status['state']}, with warnings {status['warnings']}; the kit finds {sorted(files)}"
        expect(files == tree(ana) or status["warnings"], figure)
        return figure
