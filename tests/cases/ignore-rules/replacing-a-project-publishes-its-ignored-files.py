"""Beside `cranny run`, Ana replaces a project with her copy from another disk, as `rm -r project && cp -r` does.

Both have the same rule file. The copy takes six seconds and never pauses, and brings that file last.

Right: what it names is not sent. CONTROL=1 copies the rule file first.
"""

import shutil
import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        files = [(f"page-{n}.txt", b"page %d" % n) for n in range(100)]
        files.insert(50, ("sources.txt", b"the mayor's driver\n"))
        files.insert(0 if CONTROL else len(files), (".crannyignore", b"sources.txt\n"))
        for name, content in files:
            ana.write(f"project/{name}", content)
        ana.start()
        ana.do("sync")
        rig.after(2)
        shutil.rmtree(ana.folder / "project")
        for name, content in files:
            ana.write(f"project/{name}", content)
            time.sleep(0.06)
        world.settle(ana, ben)
        rig.expect("project/sources.txt" not in ben.tree(), "Ben reads the sources")
        return "the ignored file never left Ana's disk"
