"""`cranny restore FOLDER --at T` exits 0 and brings nothing back, after a large folder was deleted.

Ana deletes `desk` with its 30 files by mistake, and restores it to a moment before. The brake holds the
deletions, so the space looks unchanged: `restore` says "Nothing had to change", exits 0, and `desk` is
still not there. Right: the folder is back, or `restore` fails and points to `cranny deletions --undo`.
CONTROL=1 uses 15 files, which the brake lets through.
"""

import shutil
import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        files = {f"desk/story-{n}.txt": b"story %d\n" % n for n in range(15 if CONTROL else 30)}
        for path, data in files.items():
            ana.write(path, data)
        ana.do("sync")
        time.sleep(1.1)
        then = int(time.time())
        time.sleep(1.1)
        shutil.rmtree(ana.folder / "desk")

        status, _ = ana.attempt("restore", ana.folder / "desk", "--at", then)
        figure = f"`restore` exits {status}; {len(ana.tree())} of {len(files)} files are back"
        rig.expect(status != 0 or ana.tree() == files, figure)
        return figure


rig.bar(check)
