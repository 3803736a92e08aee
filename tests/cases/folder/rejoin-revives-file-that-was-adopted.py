"""Joining again brings back a deleted file, if the device's copy was once adopted with another time.

Ben first joins on a folder that he had copied with plain `cp -r`. The equal files are adopted, and keep
the time of the copy. He never touches them. While he is out of the space Ana deletes one and edits the
other. When he joins again, the deleted one is published for everyone, and the old text of the other
becomes a conflict copy. Right: an untouched copy is brought up to date or removed, or else skipped.
CONTROL=1 has the first copy keep the files' times.
"""

import os
import shutil

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana, ben = world.found("ana"), world.device("ben")
        for path in ("retracted.txt", "story.txt"):
            ana.write(path, path.encode())
            os.utime(ana.folder / path, (1_700_000_000, 1_700_000_000))
            (shutil.copy2 if CONTROL else shutil.copy)(ana.folder / path, ben.folder)
        ana.do("sync")

        def join() -> None:
            invite = ana.field("invite", "invite", ana.folder)
            ana.start()
            ben.do("join", invite, ben.folder)
            ana.stop()
            world.settle(ben, ana)

        join()
        ben.do("forget", ben.folder)
        (ana.folder / "retracted.txt").unlink()
        ana.write("story.txt", b"the finished story")
        ana.do("sync")
        wanted = ana.tree()
        join()
        figure = f"ana left {sorted(wanted)}, and now has {sorted(ana.tree())}"
        rig.expect(ana.tree() == wanted, figure)
        return figure


rig.bar(check)
