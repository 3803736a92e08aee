"""A lost laptop held two conflicts: of two edits of one file, and of two new files of one name. `exposure` lists one name twice, and no copy.

Right: it lists what the laptop's folder has. CONTROL=1 has no conflicts.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = found(world, "desk", world.stores)
        put(desk, "edited.docx", b"\0first")
        laptop = join(world, desk, "laptop")
        settle(desk, laptop)
        for one in [desk] if CONTROL else [desk, laptop]:
            for name in "edited.docx", "new.docx":
                put(one, name, f"\0{name} by {one.name}".encode())
        settle(desk, laptop)
        report, held = desk.do("exposure", "laptop")[0], sorted(tree(laptop))
        figure = f"the laptop has {held}, and `exposure` lists {report['could_hold']} of {report['within_reach']}"
        expect((sorted(report["could_hold"]), report["within_reach"]) == (held, len(held)), figure)
        return figure
