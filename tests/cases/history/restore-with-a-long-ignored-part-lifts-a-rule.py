"""Beside `cranny run`, a backup with no marker is copied over the folder, with no times. Its rules lack the newest one.

The copy never pauses. It brings the rule file, then an ignored `build` folder for 13 s, and then the documents.

Right: the backup's rules lift nothing. CONTROL=1 copies the documents before `build`.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        rules = [(".crannyignore", b"build/\n")]
        build = [(f"build/{n}.o", b"object %d" % n) for n in range(130)]
        pages = [(f"page-{n}.txt", b"page %d" % n) for n in range(5)]
        backup = rules + (pages + build if CONTROL else build + pages)
        for name, content in backup:
            ana.write(name, content)
        ana.start()
        ana.do("sync")
        ana.write(".crannyignore", b"build/\nsources.txt\n")
        ana.do("sync")
        ana.write("sources.txt", b"the mayor's driver\n")
        rig.after(12)
        for name, content in backup:
            ana.write(name, content)
            time.sleep(0.1)
        rig.after(5)
        world.settle(ana, ben)
        rig.expect("sources.txt" not in ben.tree(), "a backup's rules have published the sources")
        return "the ignored file never left Ana's disk"
