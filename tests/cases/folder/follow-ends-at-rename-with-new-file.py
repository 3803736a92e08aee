"""A device stops following a folder, and says nothing, if a colleague renames it and adds a file before their next sync.

With SAVED=1 the colleague only saves one file as editors do, by way of a new one. That file then leaves the device too.

Right: "These choices follow a folder that is renamed."
CONTROL=1: the colleague syncs between the rename and the other change.
"""

import os

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        desks = [f"desk-{number}" for number in range(3)]
        for desk in desks:
            for name in "abc":
                ana.write(f"{desk}/{name}.txt", f"{desk} {name}".encode())
        ana.do("sync")
        ben = world.join(ana, "ben", "--names-only")
        for desk in desks:
            ben.do("follow", ben.folder / desk)
            (ana.folder / desk).rename(ana.folder / f"new-{desk}")
            if CONTROL:
                ana.do("sync")
            ana.write(f"new-{desk}/plan.txt", b"the plan")
            if os.environ.get("SAVED"):
                (ana.folder / f"new-{desk}/plan.txt").rename(ana.folder / f"new-{desk}/a.txt")
            world.settle(ana, ben)
            ana.write(f"new-{desk}/later.txt", b"a later story")
        world.settle(ana, ben)
        missing = sorted(set(ana.tree()) - set(ben.tree()))
        rig.expect(not missing, f"Ben is {ben.field('state', 'sync')} without {missing}")
        return "he follows the renamed folders"
