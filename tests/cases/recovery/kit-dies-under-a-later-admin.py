"""Once the founder has handed over, the kit dies as the stores get new disks, however carefully each is repaired.

A second admin joins and makes the founder a writer. The stores then get new disks one at a time, and after each
`check --repair` and `check` exit 0, and nothing asks for a signpost. The kit starts from the founder's first grant, which
only an acting admin that issued it checks, and the new admin was given none from which to doubt it.

Right: `check` covers the keys that the kit needs, and `--repair` puts them back or prints a signpost (CHANGELOG.md).
CONTROL=1 leaves the founder in charge. RECOVERED=1 has an admin that the kit let in, which fares the same.
"""

import os

from copies import keep_signposts, try_kit
from folders import found, join, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        admin = found(world, "ana", world.stores)
        put(admin, "story.txt", b"the only copy")
        admin.do("sync")
        if os.environ.get("RECOVERED") == "1":
            try_kit(world, "ben", 60)
            admin = world.devices["ben"]
        elif not CONTROL:
            admin = join(world, admin, "ben", invite=["--admin"])
            keep_signposts(world, admin.do("role", admin.folder, "ana", "writer"))
        for store in world.stores:
            store.heal({})
            said = admin.attempt("check", "--repair", admin.folder)[1]
            said += admin.do("check", "--repair", admin.folder) + admin.do("check", admin.folder) + admin.do("sync")
            if "signpost" in str(admin.do("status")).lower():
                said += admin.do("signpost", admin.folder)
            keep_signposts(world, said)
        status, files, text = try_kit(world, "new", 60)
        figure = f"signposts given: {world.kit.count(chr(10))}; recover exits {status} with {sorted(files)}: {text[:70]}"
        expect(files == {"story.txt": b"the only copy"}, figure)
        return figure
