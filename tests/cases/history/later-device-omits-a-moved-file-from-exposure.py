"""On a device that joined later, `exposure` says "could hold 0 files" of a laptop that holds one.

The file has since been moved out of the folder that the laptop followed, and its earlier version freed. Where it lay is noted only
on the devices that dropped that version, and no archive has it.

Right: the file is named or counted, as on Ana's device. CONTROL=1: nothing is compacted.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana", "--history", "1s")
        ana.write("trip/sources.txt", b"the deputy mayor\n")
        ana.write("archive/old.txt", b"old\n")
        ana.do("sync")
        laptop = world.join(ana, "laptop", "--only", "trip")
        world.settle(ana, laptop)
        ana.do("revoke", "laptop", "--since", "now")
        (ana.folder / "trip/sources.txt").rename(ana.folder / "archive/sources.txt")
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            ana.do("compact", ana.folder)
        world.join(ana, "intern")
        ana.do("revoke", "intern", "--since", "now")  # any archive will do
        report = world.join(ana, "ben").do("exposure", "laptop")[0]
        named, unnamed = report["could_hold"], report.get("could_hold_unnamed", 0)
        figure = f"the laptop holds {sorted(laptop.tree())}; `exposure` names {named} and counts {unnamed} more"
        rig.expect(len(named) + unnamed, figure)
        return figure
