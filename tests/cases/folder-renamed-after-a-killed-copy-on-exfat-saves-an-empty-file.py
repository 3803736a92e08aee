"""On exFAT under FUSE, `sync` is killed as it begins to copy a colleague's file to its path. Ben then renames the folder that it is in.

Right: the space gets no file that nobody wrote (SV6). CONTROL=1 kills nothing.
"""

import os
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("drafts/story.txt", b"The minister knew.\n")
        ana.do("sync")
        story = ben.folder / "drafts/story.txt"
        killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", str(story), "-e", "inject=write:signal=KILL"]
        sync = subprocess.run([*([] if CONTROL else killing), *ben.argv("sync")], env=ben.env, capture_output=True)
        assert bool(sync.returncode) != CONTROL and story.exists()
        story.parent.rename(ben.folder / "final")
        world.settle(ben, ana)
        figure = f"`sync` exits {ben.attempt('sync')[0]}, and Ana has {ana.tree()}"
        rig.expect(all(ana.tree().values()), figure)
        return figure
