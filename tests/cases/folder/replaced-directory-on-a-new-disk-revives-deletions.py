"""Ana moves her home and folder to a new disk with `cp -a`. She deletes a directory, gives its name to another, and deletes a file elsewhere.

The next sync brings back all that she deleted.

Right: deletions that follow an exact copy are saved once she confirms them. CONTROL=1: the other directory gets a third name.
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
        ana.write("issue/march.txt", b"the old story\n")
        ana.write("next/april.txt", b"the new story\n")
        ana.write("notes.txt", b"some notes\n")
        world.settle(ana, ben)

        laptop, old_disk = ana.folder.parent, world.root / "old-disk"
        laptop.rename(old_disk)
        rig.after(1)  # File times advance in ticks.
        run("cp", "-a", old_disk, laptop)
        rig.after(3)
        shutil.rmtree(ana.folder / "issue")
        (ana.folder / "next").rename(ana.folder / ("third" if CONTROL else "issue"))
        (ana.folder / "notes.txt").unlink()
        wanted = ana.tree()
        answer(ana, "--confirm", "issue/march.txt", "notes.txt")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"Ana now has {sorted(ana.tree())}, and Ben {sorted(ben.tree())}")
        return "the deletions are saved"
