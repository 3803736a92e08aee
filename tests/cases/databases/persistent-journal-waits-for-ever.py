"""After an ordinary change to a closed SQLite database, every colleague's `sync` exits 75 for good.

The database has over 4 MB and uses `journal_mode=persist`, so a spent `-journal` stays beside it. Ana
changes some rows and closes it. Nothing crashed. Ben's device holds the journal back as `database-log`,
and says NEEDS ATTENTION. The advice, to open and close it where it was last used, does not help.
Right: the folders come to match, and `sync` exits 0.
CONTROL=1 uses a database of 2 MB.
"""

import os
import sqlite3

import rig

ROWS = 2000 if os.environ.get("CONTROL") == "1" else 6000


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")

        def use(*statements: str) -> None:
            db = sqlite3.connect(ana.folder / "leads.db", isolation_level=None)
            for statement in ("pragma journal_mode=persist", *statements):
                db.execute(statement).fetchall()
            db.close()
            world.settle(ana, ben)

        use(f"""create table leads as with recursive n(i) as (select 1 union all select i + 1 from n where i < {ROWS})
                select 'old' as state, randomblob(1000) as scan from n""")
        use("update leads set state = 'new' where rowid < 30")
        use("select count(*) from leads")
        status, lines = ben.attempt("sync")
        waiting = [(one["path"], one["cause"]) for one in lines[0]["waiting"]]
        figure = f"ben's `sync` exits {status}; waiting: {waiting}"
        rig.expect(status == 0 and ben.tree()["leads.db"] == ana.tree()["leads.db"], figure)
        return figure


rig.bar(check)
