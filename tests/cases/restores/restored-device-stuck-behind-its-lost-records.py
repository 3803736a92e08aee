"""A restored device never saves again if the stores have lost a record of its own.

Ana backs her laptop up, revokes a device, and saves a story. The archive of that revocation is destroyed, and she restores
the backup. Her later records wait for the lost ones. Ten minutes later she saves another file.

Right: she gets the story back, and Ben gets the new file.
CONTROL=1 leaves the archive.
"""

import rig
from archives import destroy, new_pages
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    rig.need("faketime")
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cai = (join(world, ana, name) for name in ("ben", "cai"))
        settle(ana, ben)
        backup = ana.backup("old")
        since = world.now()
        rig.expect(ana.revoke(cai)[0] == 0, "the revocation is not done")
        pages = new_pages(world, since, ben)
        put(ana, "story.txt", b"the draft")
        ana.do("sync")
        if not CONTROL:
            destroy(world, pages)
        ana.restore(backup)
        ana.attempt("sync", timeout=15)
        later = ["faketime", "-m", "--exclude-monotonic", "-f", "+10m"]
        ana.env["NO_FAKE_STAT"] = "1"
        ana.command = lambda *args: ana.spawn([*later, rig.program("cranny"), "--home", ana.home, "--json", *args])
        put(ana, "new.txt", b"after")
        status, _, text = ana.attempt("sync", timeout=40)
        ben.do("sync")
        figure = f"`sync` exits {status}; Ana has {sorted(tree(ana))}, Ben {sorted(tree(ben))}: {text[:100]}"
        rig.expect({"new.txt", "story.txt"} <= tree(ana).keys() & tree(ben).keys(), figure)
        return figure
