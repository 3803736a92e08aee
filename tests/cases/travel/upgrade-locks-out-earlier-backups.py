"""The first `sync` after an upgrade locks out every backup of the home from before an earlier change of stores.

The only admin runs the second release, is backed up, and adds a store. That release moves its pickup, keeps the old one,
and leaves no forward. This one then destroys the old pickup as outgrown, so the backup has no way in but the kit.

Right: a home can be restored from a backup, as it could before the upgrade. CONTROL=1 restores it before that `sync`.
"""

import rig
from folders import put, settle, tree, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = Device(world, "ana")
        use_program(ana, rig.release(2))
        ana.do("init", "ana")
        ana.do("create", ana.folder, "--store", world.stores[0].url, "--staleness", "0s")
        backup = ana.backup("old")
        ana.do("store", "add", ana.folder, world.stores[1].url, "--staleness", "0s")
        put(ana, "story.txt", b"saved after the backup")
        settle(ana)
        use_program(ana, rig.program("cranny"))
        if not CONTROL:
            settle(ana)
        ana.restore(backup)
        status, _, text = ana.attempt("sync", timeout=40)
        rig.expect(status == 0 and "story.txt" in tree(ana), f"the backup's sync exits {status}: {text[:200]}")
        return "the backup opens"
