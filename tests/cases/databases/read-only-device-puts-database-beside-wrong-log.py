"""On a read-only device, a colleague's database is placed beside the log of another version, and corrupts.

Ben's program changes `leads.db` on his read-only device and ends without closing it, so a log is left.
Ana's newer version arrives. Ben's database moves aside to `leads.local-1.db` without its log, and Ana's
is put beside that log. SQLite then finds "database disk image is malformed", and the copy that was
moved aside lacks Ben's last row. Right: a database is never parted from its log, and never meets the
log of another version: it waits, or both move aside.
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
db.execute("insert into leads values('ben 1')")
db.execute("pragma wal_checkpoint(truncate)")
db.execute("insert into leads values('ben 2')")
{"db.close()" if CONTROL else "os._exit(0)"}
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
        ana, ben = world.found("ana"), world.device("ben")
        invite = ana.field("invite", "invite", ana.folder, "--read-only")
        ana.start()
        ben.do("join", invite, ben.folder)
        ana.stop()
        run(ana.folder / "leads.db", "pragma journal_mode=wal", "create table leads(text)")
        world.settle(ana, ben)

        subprocess.run([sys.executable, "-c", PROGRAM, ben.folder / "leads.db"], check=True)
        run(ana.folder / "leads.db", *[f"insert into leads values('{'ana ' * 100}')"] * 100)
        world.settle(ana, ben)
        files = sorted(ben.tree())
        counts = {path: run(ben.folder / path, "select count(*) from leads") for path in files if path.endswith(".db")}
        figure = f"ben has {files}; rows: {counts}"
        rig.expect(all(count in ([(2,)], [(100,)]) for count in counts.values()) and [(2,)] in counts.values(), figure)
        return figure


rig.bar(check)
