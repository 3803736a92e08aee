"""`restore FOLDER --at` leaves a database's conflict copy in place, and deletes that copy's log, with saved rows.

Ana and Ben each add a row to a database that has a log. Her program closes it, and his leaves the log.

Right: each database that is left has the rows from before the moment.
CONTROL=1: his program closes it too.
"""

import time

import rig
from databases import commit, words
from rig import CONTROL

NAMES = [f"{number}.db" for number in range(8)]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in NAMES:
            commit(ana, name, "first")
            commit(ana, name, "second", closes=False)
        world.settle(ana, ben)
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        for name in NAMES:
            commit(ana, name, "Ana's")
            commit(ben, name, "Ben's", closes=CONTROL)
        world.settle(ben, ana)
        status, _ = ana.attempt("restore", ana.folder, "--at", moment)
        short = [name for name in ana.tree() if name.endswith(".db") and "second" not in words(ana, name)]
        rig.expect(not short, f"`restore` exits {status}, and these lack a row from before the moment: {short}")
        return "no row is lost"
