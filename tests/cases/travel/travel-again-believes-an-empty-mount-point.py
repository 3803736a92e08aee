"""The server of one of two stores crashes just as `travel` deletes its last share there, and comes back without its disk. `travel` is run again,
as it asks, and exits 0. Once the disk is back, an earlier backup of the home opens the space.

Right: the command does not succeed, or the backup opens nothing (DV8, CM2). CONTROL=1 brings the server back with its disk.
"""

import shutil

from folders import found, join, put, settle
from rig import CONTROL, NOT_FINISHED, bar, expect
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

        def crash(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in shares:
                store.fault = "reset"
            return 0

        store.retry_after = crash
        expect(laptop.attempt("travel", timeout=20)[0] == NOT_FINISHED and store.fault, "setting up: `travel` is not stopped")
        shares.clear()
        disk = store.disk()
        store.heal(None if CONTROL else {})
        status = laptop.attempt("travel", timeout=20)[0]
        store.heal(None if CONTROL else disk)
        documents = thief.crack(backup)["documents"]
        figure = f"the second `travel` exits {status}, and the backup reads {documents} documents"
        expect(status or not documents, figure)
        return figure
