"""Editors' ways of saving go on with a document's history, and where both sides have edited, both are kept. A mass deletion is held."""

import errno
import os
import shutil
import sqlite3
from collections.abc import Callable
from pathlib import Path

import rig
from folders import opened, put, tree
from mounts import agree, error_of, mounted, need_fuse, restart
from rig import expect
from world import World


def by_rename(file: Path, data: bytes) -> None:
    file.with_name("lu123.tmp").write_bytes(data)
    file.with_name("lu123.tmp").rename(file)


def by_two_renames(file: Path, data: bytes) -> None:
    file.with_name("~WRD0001.tmp").write_bytes(data)
    old = file.rename(file.with_name("~WRL0002.tmp"))
    file.with_name("~WRD0001.tmp").rename(file)
    old.unlink()


def by_backup(file: Path, data: bytes) -> None:
    old = file.rename(f"{file}~")
    file.write_bytes(data)
    old.unlink()


def by_removal(file: Path, data: bytes) -> None:
    file.unlink()
    file.write_bytes(data)


WAYS: list[Callable[[Path, bytes], object]] = [Path.write_bytes, by_rename, by_two_renames, by_backup, by_removal]


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        ways = {f"desk/{way.__name__}.odt": way for way in WAYS}
        for path in *ways, "open.bin", "moved.bin", *(f"many/{number % 3}/{number}" for number in range(30)):
            put(ana, path, b"\0first")
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            (lock := place / "desk/.~lock.a.odt#").write_text("ben")
            for path, way in ways.items():
                way(place / path, b"\0second")
            for device in ben, ana:
                device.do("sync")
            expect(sorted(os.listdir(ana.folder / "desk")) == sorted(Path(it).name for it in ways), "litter is saved")
            versions = [len(ben.do("history", place / path)) for path in ways]
            expect(versions == [2] * len(ways), f"the documents have {versions} versions")
            lock.unlink()

            # Ben's editor still shows the second version, though his laptop has slept.
            restart(ben, place)
            with open(place / "open.bin", "r+b", buffering=0) as file:
                for path in *ways, "open.bin":
                    put(ana, path, b"\0ana's, which is longer")
                for device in ana, ben:
                    device.do("sync")
                expect((place / "open.bin").read_bytes() == b"\0ana's, which is longer", "a new open gets the old version")
                expect(file.read() == b"\0first", "an open file has changed under its reader")
                file.write(b" and ben's")
            for path, way in ways.items():
                way(place / path, b"\0first and ben's")
            both = agree(ben, place, ana)
            for path in *ways, "open.bin":
                sides = {data for name, data in both.items() if name.startswith(path[:-3])}
                expect(sides == {b"\0ana's, which is longer", b"\0first and ben's"}, f"{path} is left with {sides}")

            (kept,), (edited,) = place.glob("open.conflict-*"), place.glob("desk/by_rename.conflict-*")
            kept.rename(place / "open.bin")
            edited.write_bytes(b"\0third")
            both = agree(ben, place, ana)
            expect(not list(place.glob("open.conflict-*")) and both[f"desk/{edited.name}"] == b"\0third", "a conflict copy comes back")

            (place / "open.bin").write_bytes(b"redacted")
            expect(opened(world, ben.do("share", place / "open.bin")[0]["link"]) == b"redacted", "a link shows an earlier version")

            ben.do("pause")
            (place / "moved.bin").rename(place / "desk/moved.bin")
            (ana.folder / "moved.bin").unlink()
            ana.do("sync")
            ben.attempt("sync")
            ben.do("resume")
            expect(agree(ben, place, ana)["desk/moved.bin"] == b"\0first", "a file that was moved here and deleted there is lost")

            database = sqlite3.connect(place / "rows.db", isolation_level=None)
            database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t (a); INSERT INTO t VALUES (7)")
            expect(ben.attempt("sync")[0] == 75, "a database whose rows are in its log is called saved")
            database.close()
            expect([it for it in agree(ben, place, ana) if "rows" in it] == ["rows.db"], "a database is saved with its log")

            expect(error_of((place / "many").rmdir) == errno.ENOTEMPTY, "a folder with files can be removed")
            expect(error_of((place / ".crannyignore").touch) == errno.EPERM, "rules that would not count can be written")
            for answer, left in ("--undo", 34), ("--confirm", 0):
                shutil.rmtree(place / "many")
                expect(ben.attempt("sync")[0] == 75 and ben.do("status")[0]["held_deletions"] == 30, "the deletions are not held")
                ben.do("deletions", ben.folder, answer)
                expect(sum(it.startswith("many") for it in agree(ben, place, ana)) == left, f"{answer} does something else")
            expect(not tree(ben), f"the folder beside the mount holds {list(tree(ben))}")
            return f"{len(ways)} ways of saving"
