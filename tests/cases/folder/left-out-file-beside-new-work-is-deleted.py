"""Ana's backup of her laptop leaves out videos. She restores it, and writes a file beside Ben's missing video before she syncs.

The directory then looks as if she had deleted the video, and it is deleted for everyone.

Right: no device deletes a file that no user removed. CONTROL=1: she writes the file in another directory.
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
        ben.write("desk/story.txt", b"a story\n")
        ben.write("desk/interview.mp4", b"\0an interview")
        world.settle(ben, ana)

        laptop, backup = ana.folder.parent, world.root / "backup.tar"
        parts = ["folder", "home"]
        run("tar", "--format=posix", "--exclude=*.mp4", "-C", laptop, "-cf", backup, *parts)
        for part in parts:
            shutil.rmtree(laptop / part)
        run("tar", "-C", laptop, "-xf", backup)
        rig.after(1)
        ana.write("new.txt" if CONTROL else "desk/new.txt", b"a new story\n")
        world.settle(ana, ben)
        rig.expect("desk/interview.mp4" in ben.tree(), f"Ben now has {sorted(ben.tree())}")
        answer(ana, "--undo", "desk/interview.mp4")
        rig.expect(ana.tree() == ben.tree(), f"after the undo Ana has {ana.tree()}")
        return "the video stays"
