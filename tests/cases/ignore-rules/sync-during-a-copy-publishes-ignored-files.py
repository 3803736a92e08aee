"""A project is being copied in with no pause, and its rule file comes last. No `cranny run` watches, and `cranny sync` begins meanwhile.

Right: what the project's rules name is not sent. CONTROL=1 syncs only after the copy.
"""

import time

import rig
from folders import put
from rig import CONTROL
from world import World, thread


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        world.degrade(0.2, 0, False)
        put(ana, "project/sources.txt", b"the mayor's driver\n")
        sync = thread(lambda: CONTROL or ana.attempt("sync"))
        for n in range(600):
            (ana.folder / f"project/{n % 20}.html").write_bytes(b"page %d" % n)
            time.sleep(0.01)
        put(ana, "project/.crannyignore", b"sources.txt\n")
        sync.join()
        world.degrade(0, 0, False)
        for device in ana, ben:
            device.do("sync")
        rig.expect((ben.folder / "project/0.html").exists(), "the project has not arrived")
        rig.expect(not (ben.folder / "project/sources.txt").exists(), "Ben reads the sources")
        return "the ignored file never left Ana's disk"
