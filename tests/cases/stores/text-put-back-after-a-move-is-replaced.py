"""Ana moves her home and folder to a new disk. Before she syncs, she copies back an earlier text and a deleted file, with their times.

The next sync takes both away, and exits 0.

Right: both stay, and are saved once she confirms them. CONTROL=1: she stays on the old disk.
"""

import rig
from backups import take
from disks import run
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"a story\n")
        ana.write("notes.txt", b"some notes\n")
        ana.do("sync")
        wanted, backup = ana.tree(), take(ana)
        ana.write("story.txt", b"a spoiled story\n")
        (ana.folder / "notes.txt").unlink()
        world.settle(ana, ben)

        if not CONTROL:
            laptop = ana.folder.parent
            run("cp", "-a", laptop.rename(world.root / "old-disk"), laptop)
        run("cp", "-a", *(backup / name for name in wanted), ana.folder)
        world.settle(ana)
        rig.expect(ana.tree() == wanted, f"Ana now has {ana.tree()}")
        answer(ana, "--confirm", *wanted)
        ben.do("sync")
        rig.expect(ben.tree() == wanted, f"Ben now has {ben.tree()}")
        return "both are saved"
