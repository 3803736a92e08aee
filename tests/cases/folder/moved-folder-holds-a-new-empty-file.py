"""The folder is moved to another disk, and synced. Then one package is deleted, and another begun with an empty `__init__.py`.

That is held as a half of the deleted one's namesake, and all the deletions with it.

Right: with the stores up, plain changes are saved.
CONTROL=1 leaves the folder where it is.
"""

import shutil
import time

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("old/__init__.py", b"import tools\n")
        ana.write("old/tools.py", b"pass\n")
        ana.write("notes.txt", b"notes\n")
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            run("cp", "-a", ana.folder, world.root / "copy")
            shutil.rmtree(ana.folder)
            (world.root / "copy").rename(ana.folder)
        ana.do("sync")
        shutil.rmtree(ana.folder / "old")
        ana.write("new/__init__.py", b"")
        ana.do("sync")
        return "the new file and the deletions are saved"
