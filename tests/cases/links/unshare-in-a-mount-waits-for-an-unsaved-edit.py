"""`cranny unshare` of a file in a mount does not end its link while that file has an edit which cannot be saved.

Ben has shared two files from his mount. One is a database that his program has open, with every store in order. He edits the other
when the store is full. For each, `unshare` exits 75, keeps no request, and tells him to wait until "the stores answer". Both links open.

Right: ending a link needs no save of its file: "on a full store the link stops opening at once" (docs/guide/links.md, SV9).
CONTROL=1 does the same in an ordinary folder.
"""

import contextlib
import sqlite3

import rig
from faults import fill
from folders import found, opened
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

ADD_ROW = "pragma journal_mode=wal; create table if not exists tips(text); insert into tips values('a tip');"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        with mounted(world, ana) as (ben, place):
            top, wrong = ben.folder if CONTROL else place, []
            with contextlib.closing(sqlite3.connect(top / "tips.db")) as database:
                database.executescript(ADD_ROW)
            (top / "story.txt").write_bytes(b"with the source's name")
            links = {name: ben.do("share", top / name)[0]["link"] for name in ("tips.db", "story.txt")}

            def unshare(name: str) -> None:
                status, _, text = ben.attempt("unshare", top / name, timeout=20)
                if opened(world, links[name]) is not None:
                    wrong.append(f"the link to {name} still opens after exit {status}: {text[-130:]!r}")

            with contextlib.closing(sqlite3.connect(top / "tips.db")) as database:
                database.executescript(ADD_ROW)
                unshare("tips.db")
            ben.do("sync")
            fill(world.stores[0])
            (top / "story.txt").write_bytes(b"without it")
            unshare("story.txt")
            expect(not wrong, "; ".join(wrong))
            return "both links have stopped"
