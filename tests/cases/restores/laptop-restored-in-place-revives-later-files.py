"""Ana copies a backup over her home and folder, with Cranny off. The files that she had fetched since the backup are still there.

Ben has meanwhile edited one and deleted the other. Her untouched copies are saved as new: the deleted file returns for everyone, and
the old text becomes a conflict copy.

Right: a restored disk publishes nothing old. CONTROL=1: she empties the folder first.
"""

import shutil

import rig
from disks import run
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("notes.txt", b"notes\n")
        world.settle(ben, ana)
        laptop, backup = ana.folder.parent, world.root / "backup"
        run("cp", "-a", laptop, backup)
        ben.write("story.txt", b"a draft\n")
        ben.write("withdrawn.txt", b"a false story\n")
        world.settle(ben, ana)
        ben.write("story.txt", b"the finished story\n")
        (ben.folder / "withdrawn.txt").unlink()
        ben.do("sync")
        wanted = ben.tree()

        if CONTROL:
            shutil.rmtree(ana.folder)
        run("cp", "-a", backup / "home", backup / "folder", laptop)
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben now has {sorted(ben.tree())}")
        if not CONTROL:
            answer(ana, "--undo", "story.txt", "withdrawn.txt")
        rig.expect(ana.tree() == ben.tree(), f"after the undo Ana has {ana.tree()}")
        return "Ben's changes stand"
