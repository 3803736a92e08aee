"""A database's log is deleted for everyone while the database that absorbed it is still uploading.

A crash left 50 committed rows in `leads.db-wal`. Both files are saved, and Ben has them. Ana opens and
closes the database, so that SQLite moves the rows into `leads.db` and removes the log. Her link is
slow. The log's deletion is published at once by itself, and then her laptop goes off. Ben's copy is now
the old database with no log: the rows that were saved are gone, and his `status` is in sync.
Right: a database is "never parted from its log", so Ben has the rows throughout.
CONTROL=1 gives Ana a fast link.
"""

import shutil
import sqlite3
import subprocess
import sys
import time

import rig
from rig import CONTROL, present
from world import Device, World

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table leads(scan)")
db.execute("pragma wal_checkpoint(truncate)")
db.executemany("insert into leads values(?)", [(os.urandom(16_000),) for _ in range(50)])
os._exit(0)
"""


def rows(device: Device) -> int:
    """Counts in a copy, since opening a database changes it."""
    copy = device.root / "copy"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(device.folder, copy, ignore=shutil.ignore_patterns(".cranny"))
    db = sqlite3.connect(copy / "leads.db")
    (count,) = db.execute("select count(*) from leads").fetchone()
    db.close()
    return count


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        subprocess.run([sys.executable, "-c", PROGRAM, ana.folder / "leads.db"], check=True)
        ana.start()
        rig.wait_until(lambda: ben.names() == ["leads.db", "leads.db-wal"], 60, "the database and its log")
        time.sleep(2)
        rig.expect(rows(ben) == 50, "the rows did not arrive")

        if not CONTROL:
            world.bytes_per_s["ana"] = 60_000
        db = sqlite3.connect(ana.folder / "leads.db")
        db.execute("select count(*) from leads").fetchone()
        db.close()
        time.sleep(7)
        ana.kill()
        ben.attempt("sync")
        figure = f"ben has {ben.names()}, is {present(ben.status())['state']}, and reads {rows(ben)} of the 50 saved rows"
        rig.expect(rows(ben) == 50, figure)
        return figure


rig.bar(check)
