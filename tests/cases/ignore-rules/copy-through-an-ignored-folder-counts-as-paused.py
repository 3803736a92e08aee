"""A project is copied in beside `cranny run`, in four seconds and with no pause. Its rule file comes last.

Most of that time goes to its `build` folder, which the rules at the top ignore, so no watcher hears of it.

Right: what the project's rules name is not sent. CONTROL=1 gives that folder a name that syncs.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"build/\n")
        ana.start()
        ana.do("sync")
        rig.after(2)
        ana.write("project/sources.txt", b"the mayor's driver\n")
        for n in range(100):
            ana.write(f"project/{'pages' if CONTROL else 'build'}/{n}.html", b"page %d" % n)
            time.sleep(0.04)
        ana.write("project/.crannyignore", b"sources.txt\n")
        world.settle(ana, ben)
        rig.expect("project/sources.txt" not in ben.tree(), "Ben reads the sources")
        return "the ignored file never left Ana's disk"
