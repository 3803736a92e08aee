"""`restore FOLDER --at` exits 0 with "Nothing had to change", and restores nothing, after `rm -r FOLDER`.

With more than 20 files the brake holds the deletion, so the space still has them and the restore
finds no difference. The same goes for files that were turned into noise.
Exits 0 if the folder is back as it was, or the command does not exit 0. CONTROL=1: 10 files.
"""

import os
import shutil
import time

import rig
from rig import CONTROL


def check() -> str:
    failures = []
    for harm in ("deleted", "overwritten"):
        with rig.Rig() as world:
            ana = world.found("ana")
            for number in range(10 if CONTROL else 30):
                ana.write(f"desk/story-{number}.txt", b"line of story %d\n" % number * 500)
            ana.do("sync")
            before = ana.tree()
            time.sleep(2)
            moment = str(int(time.time()))
            time.sleep(2)
            if harm == "deleted":
                shutil.rmtree(ana.folder / "desk")
            else:
                for path in before:
                    ana.write(path, os.urandom(9000))
            status, _ = ana.attempt("restore", ana.folder / "desk", "--at", moment)
            back = len(before.items() & ana.tree().items())
            if status == 0 and back < len(before):
                failures.append(f"{len(before)} files {harm}: restore exits 0, and {back} are back")
    rig.expect(not failures, "; ".join(failures))
    return "the folder is back, or restore says that it is not"


rig.bar(check)
