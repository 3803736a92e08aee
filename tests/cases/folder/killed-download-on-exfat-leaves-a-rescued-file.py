"""On exFAT, `sync` is killed as it replaces a file with a version of the same size and time.

Right: no other file appears. CONTROL=1: the sizes differ.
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

        def save(size: int) -> None:
            ana.write("story.doc", os.urandom(size))
            os.utime(ana.folder / "story.doc", (1_700_000_000, 1_700_000_000))
            ana.do("sync")

        save(50_000)
        ben.do("sync")
        save(60_000 if CONTROL else 50_000)
        killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", "story.doc", "-e", "inject=renameat2:signal=KILL"]
        rig.expect(subprocess.run([*killing, *ben.argv("sync")], env=ben.env, capture_output=True).returncode, "setting up: the kill")
        world.settle(ben, ana)
        rig.expect(list(ana.tree()) == ["story.doc"], f"Ana has {list(ana.tree())}")
        return "no spare file"
