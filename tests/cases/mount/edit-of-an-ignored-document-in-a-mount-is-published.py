"""Ben ignores `*.env` and `*.db`. His mount shows Ana's files of such names, and he writes a secret into each, in another way.

Right: her files stay as they are, whatever he then does with his. `status` lists his edits and `travel` refuses to leave them.
Once a rule is lifted, that edit is saved as the next version. CONTROL=1 writes nothing.
"""

import contextlib
import sqlite3
import subprocess

from folders import put, settle, tree
from mounts import agree, mounted, need_fuse, restart
from rig import CONTROL, bar, expect, wait_until
from world import World

# Each of her files, with what he does, and where his text then is.
WAYS = {
    "appended.env": ("echo SECRET >> appended.env", "appended.env"),
    "saved.env": ("echo SECRET > .goutputstream-1; mv .goutputstream-1 saved.env", "saved.env"),
    "backed.env": ("mv backed.env backed.env~; echo SECRET > backed.env; rm backed.env~", "backed.env"),
    "renamed.env": ("mv renamed.env mine.env; echo SECRET >> mine.env", "mine.env"),
    "site/inner.env": ("echo SECRET >> site/inner.env; mv site web", "web/inner.env"),
}


@bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for name in WAYS:
            put(ana, name, name.encode())
        with contextlib.closing(sqlite3.connect(ana.folder / "rows.db")) as rows:
            rows.executescript("pragma journal_mode=wal; create table sources(name)")
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"*.env\n*.db\n")
            agree(ben, place, ana)
            hers = tree(ana)
            if CONTROL:
                return "nothing is written"

            def listed() -> list[str]:
                settle(ben, ana)
                expect(tree(ana) == hers, f"Ana's files have changed: { {path: data[:30] for path, data in tree(ana).items()} }")
                return sorted(it["path"] for it in ben.do("status")[0]["skipped"])

            # In a pause, no step is saved by itself, however busy the machine is.
            ben.do("pause")
            for line, _ in WAYS.values():
                subprocess.run(line, shell=True, cwd=place, check=True)
            with contextlib.closing(sqlite3.connect(place / "rows.db")) as rows:
                rows.executescript("insert into sources values('SECRET')")
                ben.do("resume")
                listed()
            his = sorted([path for _, path in WAYS.values()] + ["rows.db"])
            expect((now := listed()) == his, f"`status` lists {now}")
            restart(ben, place)
            expect(listed() == his and all(b"SECRET" in (place / it).read_bytes() for it in his), "a restart loses an edit")
            status, _, text = ben.attempt("travel", "--force")
            expect(status == 1 and "ignore rule" in text, f"`travel` exits {status}: {text}")

            wait_until((place / "saved.env").exists, 30, "the mount is not back")
            (place / "saved.env").unlink()
            (place / "backed.env").rename(place / "other.env")
            expect(not {"saved.env", "backed.env", "other.env"} & set(now := listed()), f"`status` still lists {now}")
            wait_until(lambda: (place / "saved.env").read_bytes() == hers["saved.env"], 30, "her file does not show again")

            put(ben, ".crannyignore", b"*.env\n*.db\n!appended.env\n")
            hers["appended.env"] += b"SECRET\n"
            wait_until(lambda: ben.attempt("sync") and tree(ana) == hers, 60, "the edit is not saved once its rule is lifted")
            return "his edits stay"
