"""When two users' programs both leave a log beside one database, `sync` pairs it with the wrong log.

Ana's program adds rows, and ends without closing the database. Ben's, before he has synced, adds one row
and ends likewise. His `sync` replaces his log with Ana's and keeps his own main file, for good. SQLite
finds that pair malformed. Right: every database that Cranny leaves in a folder holds just what Ana or Ben
committed. It is a race with a merge, so this uses 12 databases.
CONTROL=1 has Ben's program close the database.
"""

import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Iterator, Sequence

import rig
from rig import CONTROL, Device

PROGRAM = """
import os, sqlite3, sys
path, who, rows, end = sys.argv[1:]
db = sqlite3.connect(path, isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table if not exists leads(who, text)")
db.executemany("insert into leads values(?, ?)", [(who, who * 1000)] * int(rows))
db.close() if end == "close" else os._exit(0)
"""


def contents(device: Device, names: Sequence[str]) -> Iterator[str]:
    """Reads a copy, since opening a database changes it."""
    copy = shutil.copytree(device.folder, f"{device.folder}.copy", ignore=shutil.ignore_patterns(".cranny", "*-shm"))
    for name in names:
        db = sqlite3.connect(f"{copy}/{name}")
        try:
            is_sound = db.execute("pragma integrity_check").fetchall() == [("ok",)]
            yield str(dict(db.execute("select who, count(*) from leads group by who"))) if is_sound else "corrupt"
        except sqlite3.DatabaseError:
            yield "corrupt"
        db.close()


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        names = [f"leads-{number}.db" for number in range(12)]

        def use(device: Device, rows: int, end: str) -> None:
            for name in names:
                subprocess.run([sys.executable, "-c", PROGRAM, device.folder / name, device.name, str(rows), end], check=True)

        use(ana, 0, "close")
        world.settle(ana, ben)
        use(ana, 10, "close")
        for _ in range(2):
            use(ana, 1, "die")
            ana.do("sync")
        use(ben, 1, "close" if CONTROL else "die")
        world.settle(ana, ben)

        found = [one for device in (ana, ben) for one in contents(device, names)]
        wrong = [one for one in found if one not in ("{'ana': 12}", "{'ben': 1}")]
        figure = f"{len(wrong)} of {len(found)} databases hold what nobody committed: {sorted(set(wrong))}"
        rig.expect(not wrong, figure)
        return figure


rig.bar(check)
