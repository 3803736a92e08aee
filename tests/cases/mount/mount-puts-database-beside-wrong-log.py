"""A colleague's database or log arrives while a mount has unsaved rows. Neither is shown beside the mount's own half."""

import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import rig
from mounts import mounted, need_fuse, restart
from world import World

ROWS = "WITH n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 200) INSERT INTO t SELECT hex(randomblob(90)) FROM n"


def change(file: Path, script: str, leaves_log: bool) -> None:
    end = "os._exit(0)" if leaves_log else "it.close()"
    program = f"import os, sqlite3, sys; it = sqlite3.connect(sys.argv[1]); it.executescript(sys.argv[2]); {end}"
    subprocess.run([sys.executable, "-c", program, file, script], check=True)


def rows(file: Path) -> object:
    try:
        with closing(sqlite3.connect(file)) as database:
            return [database.execute(it).fetchone()[0] for it in ("SELECT count(*) FROM t", "PRAGMA integrity_check")]
    except sqlite3.Error as error:
        return error


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, bens_log_stays = world.found("ana", 0), {"his.db": True, "hers.db": False}
        for name in bens_log_stays:
            change(ana.folder / name, "PRAGMA journal_mode = WAL; CREATE TABLE t (a); CREATE TABLE u (a)", False)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            ben.do("pin", place)
            # His saves wait for their content, while her news still comes.
            world.stores[0].retry_after = lambda who, method, name, body: int(who == "ben" and len(body) > 16_000)
            for name, stays in bens_log_stays.items():
                change(place / name, ROWS, stays)
                change(ana.folder / name, ROWS.replace("INTO t", "INTO u"), not stays)
            ana.do("sync")
            rig.wait_until(lambda: ben.catalogue() == ana.catalogue(), 60, "setting up: her saves reach him")
            for copy in world.root / "running", world.root / "restarted":
                shutil.copytree(place, copy)
                found = {name: rows(copy / name) for name in bens_log_stays}
                rig.expect(all(it == [200, "ok"] for it in found.values()), f"{copy.name}: {[str(it)[:70] for it in found.values()]}")
                restart(ben, place)
            return "both stay whole"
