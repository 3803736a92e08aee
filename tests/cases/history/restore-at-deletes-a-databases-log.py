"""`restore FOLDER --at` exits 0, and deletes a database's log for everyone, with the rows that it had at that moment.

The program had left a log by then, and has only added to it since, so that the main file's bytes are the same.

Right: a database and its log are "restored together", to what they held then.
CONTROL=1: the program closes the database after the moment, so that the main file changes too.
"""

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
        commit(ana, "notes.db", "second", closes=False)
        ana.do("sync")
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        commit(ana, "notes.db", "mistake", closes=CONTROL)
        ana.do("sync")
        status, lines = ana.attempt("restore", ana.folder, "--at", moment)
        ben.do("sync")
        figure = f"`restore` exits {status} with {lines}, and leaves Ben {words(ben, 'notes.db')}"
        rig.expect(words(ben, "notes.db") == ["first", "second"], figure)
        return figure
