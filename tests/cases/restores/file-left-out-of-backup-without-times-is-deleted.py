"""Ana's backup of her laptop leaves out a video, and is copied back without its times, `.cranny` first.

Her next sync deletes the video for everyone.

Right: no device deletes a file that no user removed. CONTROL=1: the backup is whole.
"""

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

        laptop, backup = ana.folder.parent, world.root / "backup"
        laptop.rename(backup)
        if not CONTROL:
            (backup / "folder/desk/interview.mp4").unlink()
        ana.folder.mkdir(parents=True)
        rig.after(3)  # Times that are closer count as the same.
        run("cp", "-r", backup / "home", laptop)
        run("cp", "-r", backup / "folder/.cranny", ana.folder)
        rig.after(1)
        run("cp", "-r", backup / "folder/desk", ana.folder)
        world.settle(ana, ben)
        rig.expect(ben.tree() == wanted, f"Ben now has {sorted(ben.tree())}")
        return "the video stays"
