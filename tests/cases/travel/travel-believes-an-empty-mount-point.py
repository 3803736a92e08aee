"""The disk of one of two stores is not mounted, so its server shows an empty folder. `travel` deletes its share from that folder, and exits 0.
Either store's share opens a pickup, so once the disk is back, an earlier backup of the home opens the space.

Right: the command does not succeed, or the backup opens nothing (DV8). CONTROL=1 leaves the store mounted. HOW=passphrase tries the same with `passphrase`.
"""

import os
import shutil

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        store, ana, how = world.stores[1], found(world, "ana", world.stores), os.environ.get("HOW", "travel")
        laptop = join(world, ana, "laptop")
        put(ana, "sources.txt", b"the names")
        settle(ana, laptop)
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        disk = store.disk()
        if not CONTROL:
            store.heal({})
        laptop.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        status = laptop.attempt(how)[0]
        if not CONTROL:
            store.heal(disk)
        documents = Device(world, "thief").crack(backup)["documents"]
        figure = f"`{how}` exits {status}, and the backup reads {documents} documents"
        expect(status or not documents, figure)
        return figure
