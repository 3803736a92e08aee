"""A backup that is copied over the folder with `cp -r` brings a deleted file back for everyone, and shares an old version.

The marker is written over in place, so the folder counts as of another age and not as a copy. Its files' times then count.

Right: after a restore, "nothing old is published".
CONTROL=1 removes the folder first.
"""

import shutil
import time

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt", b"the mayor took the money\n")
        ben.write("names.txt", b"a source's name\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("story.txt", b"the mayor did not take the money\n")
        (ben.folder / "names.txt").unlink()
        world.settle(ben, ana)
        before = ben.tree()
        time.sleep(3)
        if CONTROL:
            shutil.rmtree(ana.folder)
        run("cp", "-rT", backup, ana.folder)
        world.settle(ana, ben)
        figure = f"ben has {sorted(ben.tree())}"
        rig.expect(ben.tree() == before, figure)
        return figure
