"""Ana's backup of her laptop leaves out videos. After she restores it, her next sync deletes Ben's video for everyone.

Right: no device deletes a file that no user removed. CONTROL=1: only her folder is restored, and not her home.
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
        ben.write("desk/story.txt", b"a story\n")
        ben.write("desk/interview.mp4", b"\0an interview")
        world.settle(ben, ana)
        wanted = ben.tree()

        laptop, backup = ana.folder.parent, world.root / "backup.tar"
        parts = ["folder"] if CONTROL else ["folder", "home"]
        run("tar", "--format=posix", "--exclude=*.mp4", "-C", laptop, "-cf", backup, *parts)
        for part in parts:
            shutil.rmtree(laptop / part)
        run("tar", "-C", laptop, "-xf", backup)
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben now has {sorted(ben.tree())}")
        return "the video stays"
