"""A backup that is slow to write a database's log, beside `run`, takes a colleague's later row from every device.

The marker comes first, so `run` fetches Ben's database and its log. The backup program writes the old log over that, and
stalls. A plain file would stay queued, but the half of a log is saved with the main file.

Right: after a restore, nothing old is published, and later work is fetched again.
CONTROL=1: `run` is stopped while the log is written.
"""

import os
import shutil
import time

import rig
from databases import commit, words
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        commit(ben, "notes.db", "first")
        commit(ben, "notes.db", "second", closes=False)
        world.settle(ben, ana)
        backup, log = world.root / "backup", ana.folder / "notes.db-wal"
        run("cp", "-a", ana.folder, backup)
        commit(ben, "notes.db", "third")
        commit(ben, "notes.db", "fourth", closes=False)
        world.settle(ben, ana)
        rows = words(ben, "notes.db")

        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.start()
        rig.wait_until(lambda: (ana.folder / "notes.db").exists() and log.exists(), 60, "set-up: the database is fetched")
        time.sleep(2)
        if CONTROL:
            ana.stop()
        old, kept = (backup / log.name).read_bytes(), (backup / log.name).stat()
        with log.open("wb", buffering=0) as file:
            file.write(old[:8192])
            deadline = time.monotonic() + (0 if CONTROL else 30)
            while time.monotonic() < deadline and words(ben, "notes.db") == rows:
                time.sleep(1)
                ben.attempt("sync")
            file.write(old[8192:])
            os.utime(log, ns=(kept.st_atime_ns, kept.st_mtime_ns))
        world.settle(ana, ben)
        figure = f"ben had {rows}, and has {words(ben, 'notes.db')}"
        rig.expect(words(ben, "notes.db") == rows, figure)
        return figure
