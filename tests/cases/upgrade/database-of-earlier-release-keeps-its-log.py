"""A database and its log cross between releases whole, in both directions.

The second release saves a small and a large database, each with a log, and saves the large one's log first.
Ben fetches them with today's program, adds a row to each and leaves a log too. Ana is still on the earlier one.

Right: each reads every committed row, and `sync` exits 0.
"""

import shutil
import sqlite3
import subprocess
import sys

import rig
from rig import Device

NAMES = {"small.db": 1, "large.db": 6_000_000}
PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table if not exists scans as select randomblob(?)", [int(sys.argv[2])])
db.execute("create table if not exists leads(n)")
db.execute("pragma wal_checkpoint(truncate)")
db.execute("insert into leads values(1)")
os._exit(0)
"""


def rows(device: Device) -> list[int]:
    """Counts in a copy, since opening a database changes it."""
    copy = f"{device.folder}.copy"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(device.folder, copy, ignore=shutil.ignore_patterns(".cranny", "*-shm"))
    return [sqlite3.connect(f"{copy}/{name}").execute("select count(*) from leads").fetchone()[0] for name in NAMES]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        todays, earlier = world.cranny, rig.release(2)
        world.cranny = earlier
        ana = world.found("ana")
        ben = world.join(ana, "ben")

        def sync(device: Device) -> None:
            world.cranny = earlier if device is ana else todays
            device.do("sync")

        for count, (writer, reader) in enumerate([(ana, ben), (ana, ben), (ben, ana)], 1):
            for name, size in NAMES.items():
                subprocess.run([sys.executable, "-c", PROGRAM, writer.folder / name, str(size)], check=True)
            sync(writer)
            sync(reader)
            rig.expect(rows(reader) == [count] * 2, f"{reader.name} reads {rows(reader)} of {count} rows in {sorted(reader.tree())}")
        return "both read every row"
