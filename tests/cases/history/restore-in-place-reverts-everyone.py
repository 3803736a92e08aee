"""A backup that is copied over the folder, beside `run`, reverts a colleague's edit and revives a deleted file for everyone.

Since Ana's backup, Ben has edited one story and deleted another. She copies the backup over her folder with `cp -a`, which
rewrites the marker in place. `run` sees that the folder is of another age, and adopts it. But the marker has its inode still,
so no restore is noted, and the old files that come after it are published as her changes.

Right: after a restore, nothing old is published, and later work is fetched again.
CONTROL=1: the backup program removes each file before it writes it.
"""

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt", b"a draft\n")
        ben.write("withdrawn.txt", b"a false story\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("story.txt", b"the finished story\n")
        (ben.folder / "withdrawn.txt").unlink()
        world.settle(ben, ana)
        wanted = ben.tree()

        ana.start()
        ana.do("sync")
        for names in ([".cranny"], ["story.txt", "withdrawn.txt"]):
            run("cp", "-a", *["--remove-destination"] * CONTROL, *(backup / name for name in names), ana.folder)
            world.settle(ana)
        world.settle(ana, ben)
        figure = f"ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure
