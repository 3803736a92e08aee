"""On exFAT under FUSE, `sync` is killed just after it has copied a colleague's text to its path, whole. Ben opens it, and cuts it to 4,096 bytes.

Right: his edit is saved, or kept beside her version (B8, SV2, FO1). CONTROL=1 kills nothing.
"""

import os
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

KEPT, CUT = b"The minister knew.\n".ljust(4096), b"Our source is her driver.\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("story.txt", KEPT + CUT)
        ana.do("sync")
        killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", str(ben.folder / "story.txt"), "-e", "inject=fsync:signal=KILL"]
        sync = subprocess.run([*([] if CONTROL else killing), *ben.argv("sync")], env=ben.env, capture_output=True)
        assert bool(sync.returncode) != CONTROL and ben.tree() == {"story.txt": KEPT + CUT}
        ben.write("story.txt", KEPT)
        world.settle(ben, ana)
        figure = f"`sync` exits {ben.attempt('sync')[0]}, and Ben has files of {[len(it) for it in ben.tree().values()]} bytes"
        rig.expect(KEPT in ben.tree().values(), figure)
        return figure
