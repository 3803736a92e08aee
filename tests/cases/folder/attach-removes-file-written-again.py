"""`attach` removes a file that its user has written again, and drops a change of permissions, in a folder that was only renamed.

Ben deletes a story, and syncs. Later he saves the same text there again, makes a script executable, and renames the
folder. `attach` takes the story for an old copy, although its time is new and the folder is of the index's age. It records
the script's new mode as synced, so that nobody else ever gets it. `sync` says `SAFE`.

Right: `attach` loses no change, and no device deletes a file that no user removed.
CONTROL=1: he syncs before he renames the folder.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt", b"a story\n")
        ben.write("count.sh", b"wc -w story.txt\n")
        world.settle(ben, ana)
        (ben.folder / "story.txt").unlink()
        world.settle(ben, ana)
        rig.after(3)
        ben.write("story.txt", b"a story\n")
        (ben.folder / "count.sh").chmod(0o755)
        if CONTROL:
            ben.do("sync")
        old, ben.folder = ben.folder, ben.folder.rename(ben.folder.with_name("renamed"))
        ben.do("attach", ben.folder, "--from", old)
        world.settle(ben, ana)
        modes = [oct((it.folder / "count.sh").stat().st_mode & 0o777) for it in (ben, ana)]
        figure = f"ben has {sorted(ben.tree())}; the script's mode is {modes[0]} for him and {modes[1]} for ana"
        rig.expect("story.txt" in ben.tree() and modes[0] == modes[1], figure)
        return figure
