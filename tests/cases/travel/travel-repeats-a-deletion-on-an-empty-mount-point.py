"""The server of one of two stores restarts just as `travel` deletes its last share there, and is back at once without its disk. The deletion is
repeated, and acknowledged by the empty folder.

Right: the command does not succeed, or a backup opens nothing once the disk is back (DV8). CONTROL=1 brings the server back with its disk.
"""

import shutil

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        store, ana, thief = world.stores[1], found(world, "ana", world.stores), Device(world, "thief")
        laptop = join(world, ana, "laptop")
        put(ana, "sources.txt", b"the names")
        settle(ana, laptop)
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        thief.crack(backup, "--keys-only")
        shares = {it.name for it in world.requests if it.who == "thief"} & {n for n, it in store.disk().items() if it.put_by == "laptop"}
        disk = store.states

        def restart(who: str, method: str, name: str, body: bytes) -> int:
            if method != "DELETE" or name not in shares:
                return 0
            shares.clear()
            store.states = disk if CONTROL else {}
            return 1

        store.retry_after = restart
        status = laptop.attempt("travel", timeout=20)[0]
        expect(not shares, "setting up: no share is deleted")
        store.states = disk
        documents = thief.crack(backup)["documents"]
        figure = f"`travel` exits {status}, and the backup reads {documents} documents"
        expect(status or not documents, figure)
        if status:
            laptop.do("travel")
        expect(not thief.crack(backup)["documents"], "with the disk back, a second `travel` leaves the keys")
        return figure
