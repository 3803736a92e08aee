"""A backup program reads Ana's files, then Ben's changes arrive, and then it reads `.cranny` and her home. She restores her laptop from it.

The index and the marker are of one age, and the files are older. Her next sync reverts Ben's edit, deletes his new file and revives
the one that he removed, for everyone.

Right: a restored disk publishes nothing old, and deletes no file that no user removed.
CONTROL=1: Ben's changes arrive after the backup has ended.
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
        ben.write("desk/story.txt", b"a draft\n")
        ben.write("desk/withdrawn.txt", b"a false story\n")
        world.settle(ben, ana)
        ben.write("desk/story.txt", b"the finished story\n")
        ben.write("desk/new.txt", b"a new story\n")
        (ben.folder / "desk/withdrawn.txt").unlink()
        ben.do("sync")
        wanted = ben.tree()

        laptop, backup = ana.folder.parent, world.root / "backup.tar"
        run("tar", "--format=posix", "-C", laptop, "-cf", backup, "folder/desk")
        if not CONTROL:
            ana.do("sync")
        run("tar", "--format=posix", "-C", laptop, "-rf", backup, "folder/.cranny", "home")
        ana.do("sync")

        shutil.rmtree(laptop)
        laptop.mkdir()
        run("tar", "-C", laptop, "-xf", backup)
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben now has {ben.tree()}")
        return "Ben's changes stand"
