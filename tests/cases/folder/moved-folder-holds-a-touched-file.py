"""The folder is moved to another disk, and synced. Then a file that was cut short before the move is renamed and touched.

That is held as a half of its earlier version.

Right: with the stores up, plain changes are saved.
CONTROL=1 leaves the folder where it is.
"""

import os
import shutil
import time

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("notes.txt", b"notes and more")
        ana.do("sync")
        ana.write("notes.txt", b"notes")
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            run("cp", "-a", ana.folder, world.root / "copy")
            shutil.rmtree(ana.folder)
            (world.root / "copy").rename(ana.folder)
        ana.do("sync")
        os.utime((ana.folder / "notes.txt").rename(ana.folder / "renamed.txt"))
        ana.do("sync")
        return "the rename is saved"
