"""SQLite with `journal_mode=persist` keeps a journal that holds nothing. Its database is saved while it is open, as in a folder."""

import contextlib
import sqlite3

import rig
from mounts import mounted, need_fuse
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            with contextlib.closing(sqlite3.connect(place / "notes.db")) as his:
                his.executescript("pragma journal_mode=persist; create table notes(text)")
                for count in 1, 2:
                    his.executescript("insert into notes values ('a lead')")
                    status, _, text = ben.attempt("sync")
                    expect(status == 0, f"`sync` exits {status}: {text}")
                    ana.do("sync")
                    with contextlib.closing(sqlite3.connect(f"file:{ana.folder}/notes.db?immutable=1", uri=True)) as hers:
                        expect(len(hers.execute("select * from notes").fetchall()) == count, "Ana lacks a committed row")
            expect(not (ana.folder / "notes.db-journal").exists(), "the empty journal is saved")
            return "each commit is saved"
