"""SQLite databases in a device's folder."""

import contextlib
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import Device

PROGRAM = """
import os, sqlite3, sys
path, word, end = sys.argv[1:]
db = sqlite3.connect(path, isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table if not exists notes(word, scan)")
db.execute("insert into notes values(?, zeroblob(9000))", [word])
db.close() if end == "close" else os._exit(0)
"""


def commit(device: Device, name: str, word: str, closes: bool = True) -> None:
    """Adds a row. If the program ends without closing the database, that row is only in the log."""
    subprocess.run([sys.executable, "-c", PROGRAM, device.folder / name, word, "close" if closes else "die"], check=True)


def words(device: Device, name: str) -> list[str]:
    """Reads a copy, since opening a database changes it."""
    copy = Path(tempfile.mkdtemp(dir=device.rig.root)) / "copy"
    for ending in ("", "-wal"):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(device.folder / f"{name}{ending}", f"{copy}{ending}")
    with contextlib.closing(sqlite3.connect(copy)) as db:
        try:
            return sorted(word for (word,) in db.execute("select word from notes"))
        except sqlite3.DatabaseError as error:
            return [str(error)]
