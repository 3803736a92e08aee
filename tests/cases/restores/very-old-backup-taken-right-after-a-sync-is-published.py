"""Ben runs `cranny sync && cp -r` for a backup. Ana removes a file. After the history period, he restores the backup with `cp -a`.

The marker's new time is within two seconds of its dating, so the copy passes for one that has kept its times. Its files then look
newer than the backup, and the removed one returns for everyone. The case gives the copy those times itself, so that a busy machine
gives the same result.

Right: a restored folder publishes nothing old. CONTROL=1: the copy is made three seconds after the sync.
"""

import os
import shutil

import rig
from disks import run
from folders import found, join, outlive_history, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        put(ana, "withdrawn.txt", b"a false story")
        settle(ana, ben)
        backup = ben.root / "backup"
        run("cp", "-r", ben.folder, backup)
        copied = (ben.folder / ".cranny/age").stat().st_mtime + (3 if CONTROL else 0.5)
        for path in backup.rglob("*"):
            os.utime(path, (copied, copied))
        (ana.folder / "withdrawn.txt").unlink()
        outlive_history(ana, ben)
        shutil.rmtree(ben.folder)
        run("cp", "-a", backup, ben.folder)
        ben.attempt("sync")
        ana.do("sync")
        rig.expect(ana.names() == ["clock"], f"Ana's folder holds {ana.names()}")
        return "it stays removed"
