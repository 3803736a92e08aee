"""`cranny share FILE` hands out the bytes of a different file while FILE has a conflict copy.

Two people change one file at once, so the folder holds `report.bin` and `report.conflict-X.bin`, with
different bytes. `share` of either prints the same link, which gives just one of the two. Which one
does not depend on the name that was typed.

Right: a link that `share` prints gives the bytes of the file that was named. `share` may refuse instead.
CONTROL=1: the second file is an ordinary one, and there is no conflict.
"""

import rig
from folders import opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ana, "report.bin", b"\0first draft")
        settle(ana, ben)
        ben.kill()
        put(ana, "report.bin", b"\0with the names taken out")
        ana.do("sync")
        put(ben, "other.bin" if CONTROL else "report.bin", b"\0with the sources' names")
        settle(ben, ana)
        rig.expect(len(ana.names()) == 2, f"setting up: the folder holds {ana.names()}")
        for name in ana.names():
            status, lines, _ = ana.attempt("share", ana.folder / name)
            if status == 0:
                held, got = (ana.folder / name).read_bytes(), opened(world, lines[0]["link"])
                rig.expect(got == held, f"{name} holds {held!r}, and `share {name}` made a link that gives {got!r}")
    return "each link gives the file that was named"
