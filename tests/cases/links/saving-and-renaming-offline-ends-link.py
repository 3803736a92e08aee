"""An editor saves a shared file and its user renames it, just as the store goes out under `run`. The old name's deletion is queued.

Right: that looks like a deletion and a new file, so the link stops, and `status` says so. Once the file is restored, the
same link can be given the edit, and outlasts a rename.
CONTROL=1 leaves the store up.
"""

import time

import rig
from movers import REPORT, edit, expect_link_recovers
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write(REPORT, prose("report", 200).encode())
        link = ana.field("link", "share", ana.folder / REPORT)
        ana.start()
        time.sleep(3)
        edit(ana)
        final = (ana.folder / REPORT).rename(ana.folder / "final.txt")
        world.store.down = not CONTROL
        time.sleep(45)
        world.store.down = False
        world.settle(ana)
        return expect_link_recovers(world, ana, link, prose("report", 200).encode(), (ana.folder / REPORT, final))
