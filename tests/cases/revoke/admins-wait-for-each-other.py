"""Two admins that both lack a destroyed archive wait for each other.

Ana and Ben are off while Cai, a third admin, changes a role. Cai's laptop is stolen, and the archive that it wrote is
destroyed. Both come back, and Ana revokes it.

Right: `done`, with both admins still in and saving.
CONTROL=1 leaves the archive.
"""

import rig
from archives import destroy, new_pages
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cai = (join(world, ana, name, ["--admin"]) for name in ("ben", "cai"))
        dee = join(world, ana, "dee")
        settle(ana, ben, cai)
        put(cai, "notes.txt", b"before")
        cai.do("sync")
        since = world.now()
        cai.do("role", cai.folder, "dee", "read-only")
        if not CONTROL:
            destroy(world, new_pages(world, since, dee))
        ana.start()
        ben.start()
        status, lines, text = ana.revoke(cai, timeout=90)
        rig.expect(status == 0, f"`revoke` exits {status} at {lines[-1:]}: {text[:100]}")
        put(ben, "story.txt", b"after")
        rig.wait_until(lambda: "story.txt" in tree(ana), 60, "Ana sees Ben's file")
        return "done, and both admins go on"
