"""Ben deletes one file and spoils another. A backup of Ana's folder is made with `cp -al`, and its links are removed again.

She puts both files back from an earlier copy. The next sync removes the one and spoils the other again, and exits 0.

Right: what she put back is saved. CONTROL=1: no links are made.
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
        ana.write("story.txt", b"a story\n")
        ana.write("notes.txt", b"some notes\n")
        world.settle(ana, ben)
        wanted, copy, snapshot = ana.tree(), world.root / "copy", world.root / "snapshot"
        run("cp", "-a", ana.folder, copy)
        ben.write("story.txt", b"a spoiled story\n")
        (ben.folder / "notes.txt").unlink()
        world.settle(ben, ana)

        rig.after(1)  # File times advance in ticks.
        if not CONTROL:
            run("cp", "-al", ana.folder, snapshot)
            shutil.rmtree(snapshot)
        rig.after(1)
        run("cp", "-a", copy / "story.txt", copy / "notes.txt", ana.folder)
        world.settle(ana)
        answer(ana, "--confirm", *wanted)
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"Ana now has {ana.tree()}, and Ben {ben.tree()}")
        return "both are saved"
