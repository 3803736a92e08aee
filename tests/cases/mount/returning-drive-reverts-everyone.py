"""A drive that was given up for lost, and comes back, undoes all that colleagues did meanwhile.

Ana's folder is on a drive that goes missing. As `status` advises, she runs `cranny attach`, and works on
in the new folder at the same path. Later the drive turns up, and is mounted there again. Its marker
passes for the new one, so `sync` exits 0, having put its old files over Ben's later edit and deleted his
new file on every device. Right: the folder pauses, or the later work is fetched.
CONTROL=1 leaves out `attach`, so that Ana's folder is just paused until the drive is back.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"the first draft\n")
        world.settle(ana, ben)
        drive = ana.folder.rename(world.root / "drive")
        ana.folder.mkdir()
        if not CONTROL:
            ana.do("attach", ana.folder)

        ben.write("story.txt", b"ben's finished story\n")
        ben.write("interview.txt", b"ben's new interview\n")
        world.settle(ben, ana)
        wanted = ben.tree()

        ana.folder.rename(world.root / "under-the-mount")
        drive.rename(ana.folder)
        status, _ = ana.attempt("sync")
        ben.attempt("sync")
        figure = f"ana's `sync` exits {status}; ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure


rig.bar(check)
