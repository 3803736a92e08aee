"""Ana renames a file and syncs. She moves her home and folder to a new disk with `cp -a`.

She gives the file its old name again, and writes another in its place. The next sync removes the first for everyone.

Right: no device deletes a file that no user removed. CONTROL=1: she stays on the old disk.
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

        rig.after(1)  # File times advance in ticks.
        if not CONTROL:
            laptop, old_disk = ana.folder.parent, world.root / "old-disk"
            laptop.rename(old_disk)
            run("cp", "-a", old_disk, laptop)
        rig.after(1)
        (ana.folder / "final.txt").rename(ana.folder / "draft.txt")
        ana.write("final.txt", b"something else\n")
        wanted = ana.tree()
        world.settle(ana)
        if not CONTROL:
            answer(ana, "--confirm", "draft.txt")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"Ana now has {sorted(ana.tree())}, and Ben {sorted(ben.tree())}")
        return "both files stay"
