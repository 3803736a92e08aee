"""A project is copied into the folder beside `cranny run`. Its rule file comes some seconds after a file that it names.

Right: that file is not sent. CONTROL=1 copies the rule file first.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.start()
        ana.write("first.txt", b"only `run` can save this")
        rig.wait_until(lambda: ben.attempt("sync") and ben.tree(), 60, "set-up: `run` has started")
        files = [("notes/sources.txt", b"the mayor's driver\n"), *((f"pages/{n}.txt", b"page %d" % n) for n in range(100))]
        files.insert(0 if CONTROL else len(files), (".crannyignore", b"sources.txt\n"))
        for name, content in files:
            ana.write(f"project/{name}", content)
            time.sleep(0.04)
        world.settle(ana, ben)
        rig.expect("project/notes/sources.txt" not in ben.tree(), "Ben reads the sources")
        rig.expect(len(ben.tree()) == 101, f"Ben has {len(ben.tree())} of 101 files")
        return "the ignored file never left Ana's disk"
