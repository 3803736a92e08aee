"""After a conflict of two SQLite logs, one user's rows leave every folder, and `sync` exits 75 for good.

Ana's and Ben's programs each commit a row to `leads.db` and end without closing it. One log keeps the
name, and the other becomes `leads.conflict-X.db-wal`, with no database beside it. Once the database is
opened and closed, as `status` advises, that copy is removed, to take the free name `leads.db-wal`, where
it may never be placed. The row is then in no folder, and both devices wait for ever.
Right: each committed row is in some database in the folder, and the folders come to be in step.
CONTROL=1 has both programs close the database.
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
db.execute("insert into leads values(?)", [sys.argv[2]])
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
        run(ana.folder / "leads.db", "pragma journal_mode=wal", "create table leads(who)")
        world.settle(ana, ben)
        for device in (ana, ben):
            subprocess.run([sys.executable, "-c", PROGRAM, device.folder / "leads.db", device.name], check=True)
        world.settle(ana, ben)
        for device in (ana, ben, ana, ben):
            run(device.folder / "leads.db", "select * from leads")
            world.settle(ana, ben)

        exits, files = [device.attempt("sync")[0] for device in (ana, ben)], sorted(ana.tree())
        waiting = [(one["path"], one["cause"]) for one in ana.field("waiting", "status")]
        rows = {who for path in files if path.endswith(".db") for (who,) in run(ana.folder / path, "select * from leads")}
        figure = f"`sync` exits {exits}; ana has {files}, with the rows of {sorted(rows)}; waiting: {waiting}"
        rig.expect(rows == {"ana", "ben"} and exits == [0, 0], figure)
        return figure


rig.bar(check)
