"""A project is copied in with a write every 0.7 s, and its rule file comes last. `cranny sync` begins just after a write, with no `run`.

Right: what the rules name is not sent. CONTROL=1 syncs only after the copy.
A copy that a busy machine has halted for a second proves nothing, and is made again.
"""

import itertools
import subprocess
import time

import rig
from rig import CONTROL

COPIES = 6
GAP_S = 0.7
HALT_NS = 950_000_000


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        steady: list[str] = []
        for project in (f"project{n}" for n in range(10 * COPIES)):
            names = ["sources.txt", "a.html", "b.html", "c.html", ".crannyignore"]
            ana.write(f"{project}/{names[0]}", b"the mayor's driver\n")
            with subprocess.Popen(["true"] if CONTROL else ana.argv("sync"), env=ana.env, stdout=subprocess.DEVNULL):
                for name in names[1:]:
                    time.sleep(GAP_S)
                    ana.write(f"{project}/{name}", b"sources.txt\n")
            times = [(ana.folder / project / name).stat().st_ctime_ns for name in names]
            if all(later - earlier < HALT_NS for earlier, later in itertools.pairwise(times)):
                steady.append(project)
            ana.do("sync")
            if len(steady) == COPIES:
                break
        rig.expect(len(steady) == COPIES, "setting up: steady copies")
        world.settle(ana, ben)
        rig.expect(all(f"{it}/c.html" in ben.tree() for it in steady), "the projects have not arrived")
        leaked = [it for it in steady if f"{it}/sources.txt" in ben.tree()]
        rig.expect(not leaked, f"Ben reads the sources of {leaked}")
        return "no ignored file left Ana's disk"
