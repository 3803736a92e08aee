"""A saved `chmod 600` is undone on its own author's disk, because a colleague had touched the file.

Ben's program saves `sources.txt` twice with the same bytes. Before she has synced, Ana makes the file
private. Her `sync` saves that, and then sets the file back to 644, with no conflict and no word.
Right: nobody else changed the permissions, so her change stands.
CONTROL=1 has Ben change the text, in which case the two changes are merged.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("sources.txt", b"names\n")
        (ana.folder / "sources.txt").chmod(0o644)
        world.settle(ana, ben)
        for number in range(2):
            ben.write("sources.txt", b"names %d\n" % number if CONTROL else b"names\n")
            ben.do("sync")
        (ana.folder / "sources.txt").chmod(0o600)
        world.settle(ana, ben)
        modes = [f"{(device.folder / 'sources.txt').stat().st_mode & 0o777:o}" for device in (ana, ben)]
        figure = f"the modes on ana's and ben's disks are {modes}"
        rig.expect(modes == ["600", "600"], figure)
        return figure


rig.bar(check)
