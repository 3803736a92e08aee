"""`undo` brings back a database that a colleague has deleted or renamed, and says that it left it alone.

The database was saved with a log. The thief added a row and closed it, which removed the log. Ana then deleted one such
database and renamed another.

Right: "A file that someone else has changed since is left alone and named."
CONTROL=1: the databases had no log before the loss.
"""

import time

import rig
from databases import commit
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in ("sources.db", "notes.db"):
            commit(ana, name, "first")
            commit(ana, name, "second", closes=CONTROL)
        world.settle(ana, ben)
        time.sleep(2)
        since = int(time.time())
        time.sleep(2)
        for name in ("sources.db", "notes.db"):
            commit(ben, name, "thief")
        world.settle(ben, ana)
        (ana.folder / "sources.db").unlink()
        (ana.folder / "notes.db").rename(ana.folder / "final.db")
        ana.do("sync")
        status, _ = ana.attempt("undo", "ben", "--since", since)
        names = sorted(name for name in ana.tree() if not name.endswith("-shm"))
        rig.expect(names == ["final.db"], f"`undo` exits {status} and leaves {names}")
        return "both are left alone"
