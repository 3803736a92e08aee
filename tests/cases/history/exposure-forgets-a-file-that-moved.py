"""`exposure` leaves out a file that is on the lost laptop and still in the space, after one compaction.

The laptop follows one folder, and has been off for longer than the history period. Meanwhile a file was moved
out of that folder. Revoking the laptop lets the old version be freed, and with it the only sign that the file
was ever there. docs/guide/folders.md leaves out only deleted files. Exits 0 if it is named. CONTROL=1: no compaction.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop", "--history", "2s")
        desktop.write("desk/informant.txt", b"who told us")
        desktop.write("desk/other.txt", b"other")
        desktop.write("archive/older.txt", b"older")
        desktop.do("sync")
        laptop = world.join(desktop, "laptop", "--only", "desk")
        laptop.do("sync")
        (desktop.folder / "desk/informant.txt").rename(desktop.folder / "archive/informant.txt")
        desktop.do("sync")
        time.sleep(5)
        desktop.do("revoke", "laptop", "--since", "now")
        if not CONTROL:
            desktop.do("compact", desktop.folder)
        named = desktop.field("could_hold", "exposure", "laptop")
        figure = f"the laptop holds {sorted(laptop.tree())}, and exposure names {named}"
        rig.expect(any(path.endswith("informant.txt") for path in named), figure)
        return figure


rig.bar(check)
