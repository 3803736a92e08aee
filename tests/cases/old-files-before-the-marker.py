"""A backup is copied over the folder beside `run`, and reaches `.cranny` last. Its old files are saved as edits meanwhile.

Right: after a restore, nothing old is published. CONTROL=1: the marker comes first.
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
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("story.txt", b"the finished story\n")
        world.settle(ben, ana)
        wanted = ben.tree()

        ana.start()
        ana.do("sync")
        for name in sorted([".cranny", "story.txt"], reverse=not CONTROL):
            run("cp", "-a", backup / name, ana.folder)
            world.settle(ana)
        world.settle(ana, ben)
        figure = f"ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure
