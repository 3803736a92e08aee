"""`travel --offline` removes a file that a program has open for writing, and what it writes then is lost.

With a connection `travel` refuses, and tells its user to close the program. With `--offline` it unlinks the file and
exits 0, so the lines that the program had buffered go nowhere. Exits 0 if they are in some folder afterwards.
CONTROL=1 leaves `--offline` out.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "notes.txt", b"first line\n")
        ana.do("sync")
        ben = join(world, ana, "ben")
        ben.do("sync")
        with open(ben.folder / "notes.txt", "ab") as notes:
            notes.write(b"second line\n")
            status = ben.attempt("travel", *([] if CONTROL else ["--offline"]), timeout=20)[0]
        ana.do("sync")
        is_kept = any(b"second line" in data for device in (ana, ben) if device.folder.exists() for data in tree(device).values())
        figure = f"travel exits {status}; the second line is kept: {is_kept}"
        rig.expect(is_kept, figure)
        return figure


rig.bar(check)
