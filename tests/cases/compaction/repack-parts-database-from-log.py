"""After a compaction, a new device gets an SQLite database without its log, and committed rows are missing.

Nothing fails. Ben's program left `notes.db` and `notes.db-wal` behind, and they were saved together, with some other
files that have since been deleted. Ana's `compact` repacks the database's first chunks, and not the log. Cy then joins.

Right: Cy has both files, and every committed row. Wrong: the log waits for ever, `sync` exits 75, and the database
opens without its last rows. CONTROL=1 leaves Ana's compaction out. Exits 0 if Cy has all the rows.
"""

import contextlib
import os
import shutil
import sqlite3
import time
from pathlib import Path

import rig
from world import Device, World


def leave_behind(folder: Path, scratch: Path, name: str, size: int) -> None:
    """Puts a database in `folder` as a crash would leave it: one row in the file, and one in its log."""
    with contextlib.closing(sqlite3.connect(scratch / name, isolation_level=None)) as db:
        db.execute("create table notes (text)")
        db.execute("insert into notes values (?)", [os.urandom(size)])
        db.execute("pragma journal_mode = wal")
        db.execute("insert into notes values ('the last interview')")
        for part in (name, f"{name}-wal"):
            shutil.copy(scratch / part, folder)


def rows(device: Device) -> int:
    copy = shutil.copytree(device.folder, device.root / "copy", dirs_exist_ok=True)
    with contextlib.closing(sqlite3.connect(copy / "notes.db")) as db:
        return db.execute("select count(*) from notes").fetchone()[0]


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "2s")
        ben = world.join(ana, "ben")
        ben.kill()
        leave_behind(ben.folder, ben.root, "drafts.db", 750_000)
        leave_behind(ben.folder, ben.root, "notes.db", 700_000)
        ben.do("sync")
        ana.do("sync")
        ben.delete("drafts.db")
        ben.delete("drafts.db-wal")
        ben.do("sync")
        ana.do("sync")
        time.sleep(4)
        if not os.environ.get("CONTROL"):
            print("Ana's compaction:", ana.do("compact", ana.folder))
        cy = world.join(ana, "cy")
        time.sleep(5)
        status, (line, *_), _ = cy.attempt("sync", timeout=20)
        print(f"Cy has {cy.names()}, and `sync` exits {status}:", line["waiting"])
        figure = f"Ben's database has {rows(ben)} rows, and Cy's has {rows(cy) if 'notes.db' in cy.names() else None}"
        rig.expect(cy.names() == ben.names() and rows(cy) == rows(ben), figure)
        return figure


rig.bar(check)
