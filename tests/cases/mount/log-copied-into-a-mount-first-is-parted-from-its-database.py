"""A database's log is copied or moved in a mount a moment before the database. A colleague never gets its rows.

The log is saved alone, and the database is then saved with no bond to it. Her folder keeps the log back for good.

Right: she gets both.
CONTROL=1 takes the database first.
"""

import contextlib
import shutil
import sqlite3

import rig
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world, contextlib.closing(sqlite3.connect(world.root / "tips.db")) as source:
        source.executescript("pragma journal_mode=wal; create table tips(text); insert into tips values ('the harbour')")
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in "copied.db", "moved.db":
                for ending in ("", "-wal") if CONTROL else ("-wal", ""):
                    if name == "copied.db":
                        shutil.copyfile(world.root / f"tips.db{ending}", place / f"{name}{ending}")
                    else:
                        (place / f"copied.db{ending}").rename(place / f"{name}{ending}")
                    ben.do("sync")
                status, _, said = ana.attempt("sync")
                for ending in "", "-wal":
                    hers, original = ana.folder / f"{name}{ending}", world.root / f"tips.db{ending}"
                    expect(hers.exists() and hers.read_bytes() == original.read_bytes(), f"Ana lacks {hers.name}: {said}")
                expect(status == 0, f"her `sync` exits {status}: {said}")
            return "she has both"
