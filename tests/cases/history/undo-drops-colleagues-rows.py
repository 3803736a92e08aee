"""`undo` names a database as left alone, and takes a colleague's later rows out of it, for everyone.

The database was saved with a log. The thief added a row and closed it, which removed the log. Ana has added one since.
The removal of the log is undone by itself, and brings the old main file along. With LEFT=1 her row is only in a new log,
and a row from before the loss goes too.

Right: "A file that someone else has changed since is left alone and named."
CONTROL=1: the database had no log before the loss.
"""

import os
import time

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        commit(ana, "notes.db", "first")
        commit(ana, "notes.db", "second", closes=CONTROL)
        world.settle(ana, ben)
        time.sleep(2)
        since = int(time.time())
        time.sleep(2)
        commit(ben, "notes.db", "thief")
        world.settle(ben, ana)
        commit(ana, "notes.db", "honest", closes=not os.environ.get("LEFT"))
        ana.do("sync")
        status, _ = ana.attempt("undo", "ben", "--since", since)
        figure = f"`undo` exits {status}, leaves {words(ana, 'notes.db')}, and says {ana.stderr[:100]!r}"
        rig.expect({"first", "second", "honest"} <= set(words(ana, "notes.db")), figure)
        return figure
