"""A member's `passphrase` is never finished while the admins only `sync`, so its old backups go on opening the space.

A change of role leaves an older epoch open, which no admin's `sync` closes, and no pickup moves meanwhile. `status` says
"A sync with every store up ends that", and it does not.

Right: once every device has synced, a backup from before the passphrase opens nothing. CONTROL=1 changes no role.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben"), join(world, ana, "cy")
        if not CONTROL:
            ana.do("role", ana.folder, "cy", "admin")
        settle(ana, ben, cy)
        backup = ben.backup("early")
        ben.env |= dict.fromkeys(("CRANNY_NEW_PASSPHRASE", "CRANNY_PASSPHRASE"), "five or more random words")
        ben.attempt("passphrase", timeout=15)
        for _ in range(2):
            settle(ana, cy, ben)
        warnings = ben.do("status")[0]["warnings"]
        put(ana, "later.txt", b"saved after the passphrase was set")
        ana.do("sync")
        del ben.env["CRANNY_PASSPHRASE"]
        ben.restore(backup)
        ben.attempt("sync", timeout=20)
        rig.expect("later.txt" not in tree(ben), f"after four rounds of `sync` the backup fetches new files; status said {warnings}")
        return "the backup opens nothing"
