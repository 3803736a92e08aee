"""`passphrase` exits 0 with no warning, while an earlier backup of the home still opens a space and fetches new files.

The device left that space with `forget --force` while it was offline, so its keys stayed in the stores.

Right: "If an earlier entry of this device may still have keys, it names the entry to revoke and exits 1", or the backup opens nothing.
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
        ben.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        status, _, said = ben.attempt("passphrase")
        put(ana, "later.txt", b"the source's name")
        ana.do("sync")
        read = ben.crack(backup / "home").get("documents")
        figure = f"`passphrase` exits {status} and says {said!r}; the backup reads {read} later files"
        rig.expect(status or not read, figure)
        if status:
            ana.do("revoke", "ben", "--since", "now")
            ben.env["CRANNY_PASSPHRASE"] = ben.env["CRANNY_NEW_PASSPHRASE"]
            ben.do("passphrase", "--revoked")
        return figure
