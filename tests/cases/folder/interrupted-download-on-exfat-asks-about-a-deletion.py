"""On exFAT, `sync` is killed just before it gives a colleague's file its name.

Right: the next `sync` fetches it, and asks about no deletion. CONTROL=1 kills nothing.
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
        ana.write("story.doc", b"her story")
        ana.do("sync")
        killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", "story.doc", "-e", "inject=renameat2:signal=KILL"]
        sync = subprocess.run([*([] if CONTROL else killing), *ben.argv("sync")], env=ben.env, capture_output=True)
        rig.expect(CONTROL or sync.returncode != 0 and not ben.tree(), "setting up: the kill")
        for device in ben, ana:
            device.do("sync")
            rig.expect(device.tree() == {"story.doc": b"her story"}, f"{device.name} has {device.tree()}")
        return "the file has come"
