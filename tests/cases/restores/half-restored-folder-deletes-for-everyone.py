"""While a fresh backup of the folder is being restored, `run` deletes for everyone the files that have yet to come.

Ana's folder is lost, so `run` pauses. Nothing has changed since her last backup. The backup program
writes `.cranny` first. Its age is the index's, so `run` resumes, although it can tell that the marker is a copy,
and publishes the deletion of all that is missing. If the restore breaks off, the files stay deleted.

Right: no device deletes a file that no user removed.
CONTROL=1: a file was saved after the backup, so that the two differ in age.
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
        for number in range(5):
            ben.write(f"stories/{number}.txt", b"story %d\n" % number)
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        if CONTROL:
            ben.write("later.txt", b"a later story\n")
            world.settle(ben, ana)
        wanted = ben.tree()

        shutil.rmtree(ana.folder)
        ana.start()
        time.sleep(2)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        time.sleep(8)
        world.settle(ana, ben)
        figure = f"ben had {len(wanted)} files, and now has {len(ben.tree())}"
        rig.expect(ben.tree() == wanted, figure)
        return figure
