"""`travel` exits 0, while an earlier backup of the home still opens a space and fetches new files.

The device left that space with `forget --force` while it was offline, so its keys stayed in the stores.

Right: `travel` does not say that all is clear, or the backup opens nothing.
CONTROL=1: the device is online for `forget`.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        settle(ana, ben)
        backup = ben.backup("earlier")
        if not CONTROL:
            ben.disconnect()
        ben.do("forget", ben.folder, "--force")
        ben.reconnect()
        status, _, said = ben.attempt("travel")
        put(ana, "later.txt", b"the source's name")
        ana.do("sync")
        read = ben.crack(backup / "home").get("documents")
        figure = f"`travel` exits {status} and says {said!r}; the backup reads {read} later files"
        rig.expect(status or not read, figure)
        ben.do("travel", "--revoked")
        ben.do("travel")
        return figure
