"""Ana renames a directory and syncs. Later she runs `chmod -R` on her folder, and gives the directory its old name again.

The next sync deletes all its files, under both names and for everyone.

Right: no device deletes a file that no user removed. CONTROL=1: she runs no `chmod`.
"""

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("drafts/story.txt", b"a story\n")
        ana.write("drafts/notes.txt", b"some notes\n")
        world.settle(ana, ben)
        wanted = ana.tree()
        (ana.folder / "drafts").rename(ana.folder / "final")
        world.settle(ana, ben)

        rig.after(1)  # File times advance in ticks.
        if not CONTROL:
            run("chmod", "-R", "u+rw", ana.folder)
        (ana.folder / "final").rename(ana.folder / "drafts")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"Ana now has {sorted(ana.tree())}, and Ben {sorted(ben.tree())}")
        return "the files stay"
