"""`restore DATABASE --at` exits 0 with "Nothing had to change", and a later row stays, since it is only in the log.

Right: a database and its log are "restored together", to what they held then.
CONTROL=1: the program closes the database, so that the later row is in the main file.
"""

import time

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        commit(ana, "notes.db", "first")
        ana.do("sync")
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        commit(ana, "notes.db", "mistake", closes=CONTROL)
        ana.do("sync")
        status, lines = ana.attempt("restore", ana.folder / "notes.db", "--at", moment)
        figure = f"`restore` exits {status} with {lines}, and leaves {words(ana, 'notes.db')}"
        rig.expect(words(ana, "notes.db") == ["first"], figure)
        return figure
