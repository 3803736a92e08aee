"""In a mount, databases keep their logs through a rename, a conflict and a leftover journal. Only its user's hooks run."""

import contextlib
import shutil
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import rig
from folders import put, stop
from mounts import mounted, need_fuse, restart
from rig import expect
from world import World

PROGRAM = """
import os, sqlite3, sys
file, word, mode, end = sys.argv[1:]
database = sqlite3.connect(file)
database.executescript(f"pragma journal_mode = {mode}; create table if not exists t(word); insert into t values ('{word}')")
database.close() if end == "close" else os._exit(0)
"""


def add(file: Path, word: str, mode: str = "wal", end: str = "die") -> None:
    file.parent.mkdir(exist_ok=True)
    subprocess.run([sys.executable, "-c", PROGRAM, file, word, mode, end], check=True)


def rows(file: Path) -> str:
    with contextlib.closing(sqlite3.connect(file)) as database:
        return " ".join(word for (word,) in database.execute("select word from t"))


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        stop(ana := world.found("ana", 0))
        for name in "moved", "both":
            add(ana.folder / name / "t.db", "first")
        add(ana.folder / "left/t.db", "first", "delete", "close")
        put(ana, "moved/.git/hooks/hers", b"#!/bin/sh\n")
        (ana.folder / "moved/.git/hooks/hers").chmod(0o755)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):

            def settle() -> None:
                for device in ana, ben, ana:
                    device.do("sync")
                time.sleep(1.5)

            add(place / "left/t.db", "ben", "truncate", "close")
            (place / "moved/.git/hooks/his").write_bytes(b"#!/bin/sh\ntrue\n")
            (place / "moved/.git/hooks/his").chmod(0o755)
            settle()
            ben.do("pause")
            (place / "moved").rename(place / "renamed")
            add(place / "both/t.db", "ben")
            for name in "both", "left":
                add(ana.folder / name / "t.db", "ana")
            ana.do("sync")
            ben.attempt("sync")
            ben.do("resume")
            settle()
            (ana.folder / "renamed/.git/hooks/hers").unlink()
            settle()
            ben.do("restore", place / "renamed/.git/hooks/hers")
            restart(ben, place)
            modes = [(place / "renamed/.git/hooks" / it).stat().st_mode & 0o777 for it in ("his", "hers")]
            expect(modes == [0o755, 0o644], f"his hook and hers have the modes {list(map(oct, modes))}")
            for name, top in ("mount", place), ("folder", ana.folder):
                copy = shutil.copytree(top, world.root / name)
                found = sorted(f"{file.parent.name}: {rows(file)}" for file in copy.glob("*/*.db"))
                right = ["both: first ana", "both: first ben", "left: first ben ana", "renamed: first"]
                expect(found == right, f"the {name} has {found}")
            return "each database has its rows"
