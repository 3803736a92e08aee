"""`exposure` leaves out a file that the lost device holds, once it is deleted and its history freed.

Right: the file is named or, since its name is gone, counted.
CONTROL=1: nothing is compacted.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana", "--history", "1s")
        laptop = world.join(ana, "laptop")
        ana.write("sources.txt", b"the deputy mayor\n")
        world.settle(ana, laptop)
        ana.do("revoke", "laptop", "--since", "now")
        (ana.folder / "sources.txt").unlink()
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            ana.do("compact", ana.folder)
        report = ana.do("exposure", "laptop")[0]
        named, unnamed = report["could_hold"], report.get("could_hold_unnamed", 0)
        figure = f"the laptop holds {sorted(laptop.tree())}; `exposure` names {named} and counts {unnamed} more"
        rig.expect(len(named) + unnamed == 1, figure)
        return figure
