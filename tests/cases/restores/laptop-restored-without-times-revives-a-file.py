"""Ana's backup holds a new file that she saved only afterwards, and that Ben then deleted. Her laptop is restored without times.

The file is saved as new, and returns for everyone.

Right: a restored disk publishes nothing old. CONTROL=1: the copy keeps the times.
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
        world.settle(ben, ana)
        ana.write("withdrawn.txt", b"a false story\n")
        laptop, backup = ana.folder.parent, world.root / "backup"
        run("cp", "-a", laptop, backup)
        world.settle(ana, ben)
        (ben.folder / "withdrawn.txt").unlink()
        world.settle(ben, ana)
        rig.after(3)  # Times that are closer count as the same.

        shutil.rmtree(laptop)
        run("cp", "-a" if CONTROL else "-r", backup, laptop)
        world.settle(ana, ben)
        rig.expect(not ben.tree(), f"Ben now has {sorted(ben.tree())}")
        return "it stays deleted"
