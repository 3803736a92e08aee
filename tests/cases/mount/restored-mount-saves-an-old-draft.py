"""A home is backed up while its mount has drafts that name a source. They are redacted before they are saved, and the home is restored.

Right: the old drafts are held, through a restart too, until `deletions` says what becomes of them.
"""

import sqlite3
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart, shown
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "edited", b"\0first")
            agree(ben, place, ana)
            ben.do("pause")
            for name in "edited", "new":
                (place / name).write_bytes(b"\0Ms Rao")
            database = sqlite3.connect(place / "notes.db")
            database.executescript("pragma journal_mode=wal; create table notes(text); insert into notes values ('Ms Rao')")
            time.sleep(2)
            backup = ben.backup("backup")
            database.executescript("update notes set text = 'a source'")
            database.close()
            for name in "edited", "new":
                (place / name).write_bytes(b"\0a source")
            ben.do("resume")
            redacted = agree(ben, place, ana)

            for answer in "--undo", "--confirm":
                ben.restore(backup)
                for _ in range(2):
                    restart(ben, place)
                    ben.attempt("resume")
                    status = ben.attempt("sync")[0]
                    ana.do("sync")
                    expect(status and shown(ana.folder) == redacted, f"`sync` exits {status}, and Ana has {list(shown(ana.folder))}")
                ben.do("deletions", ben.folder, answer)
                now = agree(ben, place, ana)
                expect(
                    now == redacted if answer == "--undo" else list(now.values()).count(b"\0Ms Rao") == 2, f"{answer} leaves {list(now)}"
                )

            # A draft that only outlives a save from the device's own folder is no old one.
            ben.do("pause")
            (place / "both").write_bytes(b"\0in the mount")
            put(ben, "both", b"\0in the folder")
            restart(ben, place)
            ben.do("resume")
            expect({b"\0in the mount", b"\0in the folder"} <= set(agree(ben, place, ana).values()), "a side is gone")
            return "they are held"
