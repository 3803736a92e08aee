"""A second admin's refill hides a wiped store from the founder, who alone can put back the kit's grants. The kit dies.

A store gets a new disk. Ben's `sync` refills what he can, and puts the marker. So Ana's finds the store whole, and she never
puts back the grants that she issued. Ben is told to keep a signpost with the kit, and does, but that names a grant of Ana's too.
Once each store has had a new disk, the kit finds nothing, though both admins synced after each and neither has a warning left.

Right: an admin's `sync` refills a wiped store (CHANGELOG.md), and the kit works with its signposts. CONTROL=1 has Ana sync first.
"""

from copies import keep_signposts, save_photos, try_kit
from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", ["--admin"])
        files = save_photos(ana, 3)
        ben.do("sync")
        admins = [ana, ben] if CONTROL else [ben, ana]
        for store in world.stores:
            store.heal({})
            for admin in admins * 2:
                keep_signposts(world, admin.do("sync"))
            for admin in admins:
                if admin.do("status")[0]["warnings"]:
                    keep_signposts(world, admin.do("signpost", admin.folder))
        warnings = [warning for admin in admins for warning in admin.do("status")[0]["warnings"]]
        status, recovered, text = try_kit(world, "spare")
        figure = f"the admins are warned of {warnings}; `recover` exits {status} with {len(recovered)} files: {text[:60]}"
        expect(recovered == files or warnings, figure)
        return figure
