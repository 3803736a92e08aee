"""A restore is killed just after it has made a file. Ana moves that empty file to another folder, and it replaces the report for everyone.

Right: the empty file and its move are held, as they are if it has a few bytes.
CONTROL=1 gives it those.
"""

import shutil

import backups
import rig
from disks import run


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("drafts/report.txt", b"the first draft\n")
        ben.write("final/notes.txt", b"notes\n")
        world.settle(ben, ana)
        backup = backups.take(ana)
        ben.write("drafts/report.txt", b"the finished report\n")
        world.settle(ben, ana)
        wanted = ben.tree()
        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.do("sync")

        half = ana.folder / "drafts/report.txt"
        # The old file is kept, so that the new one cannot get its inode.
        half.rename(world.root / "replaced")
        half.write_bytes(b"the firs" if rig.CONTROL else b"")
        half.rename(ana.folder / "final/report.txt")
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben has {sorted(ben.tree().items())}")
        return "Ben keeps the report"
