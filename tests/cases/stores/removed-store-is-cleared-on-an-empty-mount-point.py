"""One of two stores is removed, and kept running as `store remove` asks. After a restart its disk is not mounted. The devices sync, which
deletes their shares from the empty folder, and the store counts as cleared. A laptop is stolen with its backup, and `revoke` says `done`.
Once the disk is mounted, the backup opens its database.

Right: `revoke` waits, or the backup opens nothing (RV2, B6). CONTROL=1 leaves the disk mounted. HOW=travel tries the same with `travel`.
"""

import os
import shutil

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old, ana, how = world.stores[1], found(world, "ana", world.stores), os.environ.get("HOW", "revoke")
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "sources.txt", b"the names")
        settle(ana, laptop)
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        settle(laptop, ana)
        status = (ana.revoke(laptop, timeout=40) if how == "revoke" else laptop.attempt(how))[0]
        old.heal(None if CONTROL else disk)
        report = Device(world, "thief").crack(backup)
        figure = f"`{how}` exits {status}, and the backup then gives {report['titles']} titles and {report['documents']} documents"
        expect(status or not report["pickup_opened"], figure)
        return figure
