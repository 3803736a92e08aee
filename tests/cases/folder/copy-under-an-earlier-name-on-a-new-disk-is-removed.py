"""Ana renames a file and syncs. She moves her home and folder to a new disk with `cp -r`, and copies the file to its old name.

The next sync removes the copy, and exits 0.

Right: no device deletes a file that no user removed. CONTROL=1: she copies it to a third name.
"""

import rig
from disks import run
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("draft.txt", b"a story\n")
        world.settle(ana, ben)
        (ana.folder / "draft.txt").rename(ana.folder / "final.txt")
        world.settle(ana, ben)

        laptop, old_disk = ana.folder.parent, world.root / "old-disk"
        laptop.rename(old_disk)
        rig.after(3)  # Times that are closer count as the same.
        run("cp", "-r", old_disk, laptop)
        rig.after(3)
        run("cp", ana.folder / "final.txt", ana.folder / ("third.txt" if CONTROL else "draft.txt"))
        wanted = ana.tree()
        world.settle(ana)
        if not CONTROL:
            answer(ana, "--confirm", "draft.txt")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"Ana now has {sorted(ana.tree())}, and Ben {sorted(ben.tree())}")
        return "the copy is saved"
