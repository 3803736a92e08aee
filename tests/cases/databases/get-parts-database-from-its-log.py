"""`cranny get` of an SQLite database fetches it without the log that holds its committed rows.

Ana's program ended without closing `leads.db`, so 50 committed rows are in `leads.db-wal`, and both
files were saved. Ben keeps part of the space, and asks for the database. `get` and `sync` exit 0 and
`status` is in sync, but his database lacks the rows. Right: "A log that a crash left behind is saved
and fetched together with its database."
CONTROL=1 asks for the folder that holds both.
"""

import sqlite3
import subprocess
import sys

import rig
from rig import CONTROL

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table leads(n)")
db.execute("pragma wal_checkpoint(truncate)")
db.executemany("insert into leads values(?)", [(n,) for n in range(50)])
os._exit(0)
"""


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        (ana.folder / "desk").mkdir()
        subprocess.run([sys.executable, "-c", PROGRAM, ana.folder / "desk/leads.db"], check=True)
        world.settle(ana, ben)

        ben.do("get", ben.folder / ("desk" if CONTROL else "desk/leads.db"))
        ben.do("sync")
        state, files = ben.field("state", "status"), sorted(ben.tree())
        db = sqlite3.connect(ben.folder / "desk/leads.db")
        (rows,) = db.execute("select count(*) from leads").fetchone()
        db.close()
        figure = f"ben has {files}, is {state}, and reads {rows} of 50 committed rows"
        rig.expect(rows == 50, figure)
        return figure


rig.bar(check)
