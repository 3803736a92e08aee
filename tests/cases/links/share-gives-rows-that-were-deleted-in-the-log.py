"""`cranny share` of an SQLite database exits 0 and gives the outsider the very rows that its user has just deleted.

Ana's `tips.db` is in WAL mode, and synced. In her program she deletes the row that names a source, with `secure_delete`, and commits.
With the program still open, she runs `cranny share tips.db`. The commit is in `tips.db-wal`, and `status` lists the database as not
saved. `share` looks only at the main file, finds it unchanged, and shares the version from before.

Right: `share` "refuses if it cannot" save the file first, and refuses "a database that is not whole without its log" (LK7, FO8).
CONTROL=1: she closes the program first.
"""

import contextlib
import sqlite3

import rig
from folders import found, opened
from rig import CONTROL, expect, present
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        file, copy = ana.folder / "tips.db", world.root / "outsiders.db"
        with contextlib.closing(sqlite3.connect(file)) as database:
            database.executescript("pragma journal_mode=wal; create table tips(text); insert into tips values('public'), ('the driver');")
        ana.do("sync")
        with contextlib.closing(sqlite3.connect(file)) as database:
            database.executescript("pragma secure_delete=on; delete from tips where text = 'the driver';")
            if CONTROL:
                database.close()
            waiting = [one["cause"] for one in ana.do("status")[0]["waiting"]]
            status, lines, text = ana.attempt("share", file)
        if status != 0:
            return f"`share` refuses: {text}"
        copy.write_bytes(present(opened(world, lines[0]["link"])))
        with contextlib.closing(sqlite3.connect(copy)) as database:
            rows = [text for (text,) in database.execute("select text from tips")]
        expect(rows == ["public"], f"`status` lists {waiting}, yet `share` exits 0, and the outsider reads {rows}")
        return f"the outsider reads {rows}"
