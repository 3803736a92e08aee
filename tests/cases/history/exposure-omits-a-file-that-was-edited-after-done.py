"""`exposure` neither names nor counts a file that the lost device holds, once a colleague has edited or renamed it after
`done` and the old version has passed the history period. The file is still in the space.

Right: each file on the laptop is named, and none that was made after `done`.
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
        for name in ("sources.txt", "witnesses.txt", "lunch.txt"):
            ana.write(name, name.encode() * 20)
        world.settle(ana, laptop)
        ana.do("revoke", "laptop", "--since", "now")
        ana.do("sync")
        ana.write("later.txt", b"first words")
        ana.do("sync")
        ana.write("later.txt", b"second words")
        ana.write("sources.txt", b"sources.txt" * 20 + b"\nwarned on Monday\n")
        (ana.folder / "witnesses.txt").rename(ana.folder / "witnesses-2027.txt")
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            ana.do("compact", ana.folder)
        report = ana.do("exposure", "laptop")[0]
        named, unnamed = report["could_hold"], report.get("could_hold_unnamed", 0)
        figure = f"the laptop holds {sorted(laptop.tree())}; `exposure` names {named} and counts {unnamed} more"
        rig.expect(len(named) == 3 and "later.txt" not in named and not unnamed, figure)
        return figure
