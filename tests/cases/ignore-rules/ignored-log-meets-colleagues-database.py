"""With `*-wal` in `.crannyignore`, a colleague's database is put beside an old log, and all copies corrupt.

Ben ignores SQLite's side files, as many ignore lists do. His program commits a row and dies, so the row
is only in `leads.db-wal`. Ana's newer database arrives and replaces his, under that log, while `status`
is in sync. When he next opens it, SQLite applies the log to the wrong database, his row is lost, and
his next `sync` publishes the corrupt file to everyone. Right: a database never meets another's log.
CONTROL=1 leaves out the rule.
"""

import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

import rig
from rig import CONTROL

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("insert into leads values('ben')")
os._exit(0)
"""


def run(path: Path, *statements: str) -> list[Any] | str:
    db = sqlite3.connect(path, isolation_level=None)
    try:
        return [db.execute(statement).fetchall() for statement in statements][-1]
    except sqlite3.DatabaseError as error:
        return str(error)
    finally:
        db.close()


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        if not CONTROL:
            ben.write(".crannyignore", b"*-wal\n*-shm\n")
        run(ana.folder / "leads.db", "pragma journal_mode=wal", "create table leads(text)")
        world.settle(ana, ben)

        subprocess.run([sys.executable, "-c", PROGRAM, ben.folder / "leads.db"], check=True)
        run(ana.folder / "leads.db", *[f"insert into leads values('{'ana ' * 100}')"] * 100)
        world.settle(ana, ben)
        state = ben.field("state", "status")
        run(ben.folder / "leads.db", "select count(*) from leads")
        world.settle(ben, ana)

        counts = {path: run(ana.folder / path, "select count(*) from leads") for path in ana.tree() if path.endswith(".db")}
        figure = f"ben was {state}; after he opened it, the rows in ana's folder are {counts}"
        rig.expect(sorted(map(str, counts.values())) == ["[(1,)]", "[(100,)]"], figure)
        return figure


rig.bar(check)
