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
        ben.write("withdrawn.txt", b"a false story\n")
        ben.write("notes.txt", b"the first notes\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ben.write("story.txt", b"the finished story\n")
        (ben.folder / "withdrawn.txt").unlink()
        ben.write("notes.txt", b"a mistake\n")
        world.settle(ben, ana)
        # She goes back to the backup's version on purpose, and that must stand.
        first = ana.do("history", ana.folder / "notes.txt")[-1]["version"]
        ana.do("restore", ana.folder / "notes.txt", "--version", first)
        rig.after(2)
        world.settle(ana, ben)
        wanted = ben.tree()

        ana.start()
        ana.do("sync")
        for name in sorted([".cranny", "story.txt", "withdrawn.txt"], reverse=not CONTROL):
            run("cp", "-a", backup / name, ana.folder)
            world.settle(ana)
        world.settle(ana, ben)
        figure = f"ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure
