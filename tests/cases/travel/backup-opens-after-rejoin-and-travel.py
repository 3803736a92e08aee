"""After `travel`, an earlier backup of the home still opens the space, if the device ever joined again.

The device's database is damaged, and its user does what the program says: `forget --force`, and `join` on the same
folder. Later `travel` exits 0 with no warning, after which "earlier backups of the home directory open nothing". It
has destroyed only the new entry's keys. A backup from before the damage fetches files that were saved after the
journey began. Exits 0 if that backup fetches nothing, or `travel` said that it might. CONTROL=1 damages nothing.
"""

import os

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben")
        ben.do("sync")
        backup = ben.backup("early")
        if not CONTROL:
            for database in (ben.home / "spaces").glob("*.db"):
                database.write_bytes(os.urandom(8192))
            ben.do("forget", ben.folder, "--force")
            ben.do("join", ana.do("invite", ana.folder)[0]["invite"], ben.folder)
            ben.do("sync")
        status, _, warning = ben.attempt("travel")
        if status != 0 or warning:
            return f"travel exits {status} and says: {warning}"
        put(ana, "later.txt", b"saved after the journey began")
        ana.do("sync")
        ben.restore(backup)
        status = ben.attempt("sync", timeout=20)[0]
        figure = f"travel exits 0 and warns of nothing; the backup's sync exits {status} with {sorted(tree(ben))}"
        rig.expect("later.txt" not in tree(ben), figure)
        return figure


rig.bar(check)
