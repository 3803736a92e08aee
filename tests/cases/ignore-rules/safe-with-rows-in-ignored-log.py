"""`sync` exits 0 and says that all is saved, while a database's committed row is only in its ignored log.

The program ends without closing the database, so the main file is unchanged, and no survey looks at an ignored path.

Right: changes to a database whose log "is ignored and has something in it" count as not saved.
CONTROL=1: the log is not ignored.
"""

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"build/\n" if CONTROL else b"*-wal\n*-shm\n")
        commit(ana, "notes.db", "first")
        world.settle(ana, ben)
        commit(ana, "notes.db", "second", closes=False)
        status, lines = ana.attempt("sync", "--timeout", "20s")
        ben.do("sync")
        figure = f"`sync` exits {status} as {lines[-1]['state']}; ana has {words(ana, 'notes.db')}, and ben {words(ben, 'notes.db')}"
        rig.expect(status != 0 or words(ben, "notes.db") == words(ana, "notes.db"), figure)
        if not CONTROL:
            ana.attempt("travel", "--offline")
            rig.expect(words(ana, "notes.db") == ["first", "second"], f"`travel` leaves {sorted(ana.tree())}")
            commit(ana, "notes.db", "third")
            world.settle(ana, ben)
            rig.expect(words(ben, "notes.db") == ["first", "second", "third"], "closing the database does not save it")
        return figure
