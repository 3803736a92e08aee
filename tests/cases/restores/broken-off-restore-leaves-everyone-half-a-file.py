"""A backup program that is killed halfway through a file leaves a half, which replaces a colleague's newer version.

Right: after a restore, nothing old is published, and later work is fetched again.
CONTROL=1: the backup program writes the whole file, with its time.
"""

import shutil

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("report.txt", b"the first draft\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("report.txt", b"the finished report\n")
        world.settle(ben, ana)
        wanted = ben.tree()

        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.do("sync")
        if CONTROL:
            run("cp", "-a", backup / "report.txt", ana.folder)
        else:
            ana.write("report.txt", b"the firs")
        ana.attempt("sync", "--timeout", "20s")
        ben.do("sync")
        rig.expect(ben.tree() == wanted, f"ben had {wanted}, and now has {ben.tree()}")
        if not CONTROL:
            # Only she knows that it is no edit.
            ana.do("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        figure = f"ben had {wanted}; now he has {ben.tree()}, and ana {ana.tree()}"
        rig.expect(ben.tree() == wanted == ana.tree(), figure)
        return figure
