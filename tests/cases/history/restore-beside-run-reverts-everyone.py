"""Restoring the folder from a backup while `run` is on puts its old files over colleagues' later work.

Ana's folder is lost, so `run` pauses. A backup program writes it back in the order of names: `.cranny`
first, and `stories` some seconds later. `run` resumes at once and ends its adoption. The old files
that follow, each with the path, time and bytes of a superseded version, are published as Ana's edits.

Right: after a restore from a backup, "later work is fetched again, and nothing old is published".
CONTROL=1: `.cranny` is written last.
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
        ben.write("stories/harbour.txt", b"a first draft\n")
        ben.write("stories/sources.txt", b"names that must not be kept\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("stories/harbour.txt", b"the finished story\n")
        (ben.folder / "stories/sources.txt").unlink()
        world.settle(ben, ana)
        wanted = ben.tree()

        shutil.rmtree(ana.folder)
        ana.start()
        time.sleep(2)
        ana.folder.mkdir()
        for name in sorted([".cranny", "stories"], reverse=CONTROL):
            run("cp", "-a", backup / name, ana.folder)
            time.sleep(12)
        world.settle(ana, ben)
        figure = f"ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure
