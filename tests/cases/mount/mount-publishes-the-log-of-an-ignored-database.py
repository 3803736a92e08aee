"""A mount sends everyone the rows of a database that its rules ignore, once the database is deleted and its log is left.

Ben's rules say `*.db`. His program keeps sources' names in `sources.db` in the mount, in WAL mode, and crashes. He removes
`sources.db`. Its `-wal` file, which holds every row, is then saved, and arrives on Ana's disk.

Right: "the rule for the main file decides whether both are ignored" (FO8, FO9). CONTROL=1 does the same in an ordinary folder.
"""

import subprocess
import sys
import time

import rig
from folders import found, put, tree
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1])
db.executescript("pragma journal_mode=wal; create table sources(name); insert into sources values('the driver');")
os._exit(0)
"""


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"*.db\n")
            time.sleep(3)
            database = (ben.folder if CONTROL else place) / "sources.db"
            subprocess.run([sys.executable, "-c", PROGRAM, database], check=True)
            time.sleep(3)
            database.unlink()
            time.sleep(3)
            for device in ben, ana:
                device.attempt("sync")
            leaked = [path for path, data in tree(ana).items() if b"the driver" in data]
            expect(not leaked, f"Ana has the rows of Ben's ignored database in {leaked}")
            return "the rows stay on Ben's laptop"
