"""Ana takes a snapshot of her folder with `cp -al`, and later moves it into the folder's place.

The marker's age is rewritten in place, so the snapshot has the present one. Her next sync reverts Ben's edit and deletes his new file,
for everyone.

Right: a restored folder publishes nothing old. CONTROL=1: the snapshot is a copy.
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
        ben.write("story.txt", b"a draft\n")
        world.settle(ben, ana)
        snapshot = world.root / "snapshot"
        run("cp", "-a" if CONTROL else "-al", ana.folder, snapshot)
        ben.write("story.txt", b"the finished story\n")
        ben.write("new.txt", b"\0a picture")
        world.settle(ben, ana)
        wanted = ben.tree()

        shutil.rmtree(ana.folder)
        snapshot.rename(ana.folder)
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben now has {ben.tree()}")
        return "Ben's changes stand"
