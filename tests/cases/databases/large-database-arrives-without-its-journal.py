"""An SQLite database of over 4 MB reaches a colleague half written, without the journal that undoes that.

Ana's program dies in the middle of a transaction that changes rows in place, and leaves `leads.db` and
a hot `leads.db-journal`. Her `sync` exits 0, but saves the two in separate manifests, the journal first.
Ben's device replaces his sound database with the half-written one, and holds the journal back for good.
He reads half of a transaction that was never committed. With a WAL, he lacks committed rows instead.
Right: the two are "saved and fetched together", so that Ben reads what Ana does.
CONTROL=1 uses a database of 2 MB.
"""

import os
import sqlite3
import subprocess
import sys

import rig

ROWS = 2000 if os.environ.get("CONTROL") == "1" else 6000
PROGRAM = f"""
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma cache_size=10")
db.execute("begin")
db.execute("update leads set state = 'new' where rowid <= {ROWS // 2}")
os._exit(0)
"""


def once() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        db = sqlite3.connect(ana.folder / "leads.db")
        db.execute("create table leads(state, scan)")
        db.executemany("insert into leads values('old', ?)", [(os.urandom(1000),) for _ in range(ROWS)])
        db.commit()
        db.close()
        world.settle(ana, ben)

        subprocess.run([sys.executable, "-c", PROGRAM, ana.folder / "leads.db"], check=True)
        world.settle(ana, ben)
        files = sorted(ben.tree())
        db = sqlite3.connect(ben.folder / "leads.db")
        rows = dict(db.execute("select state, count(*) from leads group by state"))
        db.close()
        figure = f"ben has {files} and reads {rows}; what was committed is {ROWS} old rows"
        rig.expect(rows == {"old": ROWS}, figure)
        return figure


def check() -> str:
    """It is a race, which is lost most times."""
    return [once() for _ in range(4)][-1]


rig.bar(check)
