"""The copy of a project stalls before its rule file has come, and `cranny sync` runs meanwhile.

Right: a file that those rules name is not sent. CONTROL=1 syncs only after the copy.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("project/sources.txt", b"the mayor's driver\n")
        if not CONTROL:
            ana.do("sync")
        ana.write("project/.crannyignore", b"sources.txt\n")
        world.settle(ana, ben)
        rig.expect("project/sources.txt" not in ben.tree(), "Ben reads the sources")
        return "the ignored file never left Ana's disk"
