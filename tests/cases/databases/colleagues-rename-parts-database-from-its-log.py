"""A colleague's rename moves a database away from the log that holds its latest rows.

Ben's program commits 50 rows to `desk/leads.db` and ends without closing it, so they are in the `-wal`.
Meanwhile Ana has renamed `desk` to `city`. After a sync the database is in `city` and its log still in
`desk`, on both devices. Both are in sync, no conflict is listed, and the database lacks the rows.
Right: a database is "never parted from its log": some database in the folder has the 50 rows.
CONTROL=1 has Ben's program close the database.
"""

import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

import rig
from rig import CONTROL

PROGRAM = f"""
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executemany("insert into leads values(?)", [(n,) for n in range(50)])
{"db.close()" if CONTROL else "os._exit(0)"}
"""


def run(path: Path, *statements: str) -> list[Any]:
    db = sqlite3.connect(path, isolation_level=None)
    rows = [db.execute(statement).fetchall() for statement in statements][-1]
    db.close()
    return rows


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        (ana.folder / "desk").mkdir()
        run(ana.folder / "desk/leads.db", "pragma journal_mode=wal", "create table leads(n)")
        world.settle(ana, ben)

        (ana.folder / "desk").rename(ana.folder / "city")
        subprocess.run([sys.executable, "-c", PROGRAM, ben.folder / "desk/leads.db"], check=True)
        world.settle(ana, ben)
        files, (status,) = sorted(ben.tree()), ben.do("status")
        rows = {path: run(ben.folder / path, "select count(*) from leads")[0][0] for path in files if path.endswith(".db")}
        figure = f"ben has {files}, is {status['state']} with conflicts {status['conflicts']}, and reads {rows}"
        rig.expect(50 in rows.values(), figure)
        return figure


rig.bar(check)
