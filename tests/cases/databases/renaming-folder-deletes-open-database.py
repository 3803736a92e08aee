"""Renaming a folder that holds an open database deletes that database on every other device.

`desk/leads.db` is saved, and Ben has it. Ana's program has it open when she renames `desk` to `city`.
The new name waits until the program closes it, which may take days, but the old name is published as
deleted at once. Ben then has the database under neither name, and his `status` is in sync.
Right: nobody deleted it, so Ben keeps the last saved version under one of the names.
CONTROL=1 closes the database before the rename.
"""

import sqlite3

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("desk/notes.txt", b"notes\n")
        db = sqlite3.connect(ana.folder / "desk/leads.db", isolation_level=None)
        db.execute("pragma journal_mode=wal")
        db.execute("create table leads(text)")
        db.close()
        world.settle(ana, ben)
        rig.expect("desk/leads.db" in ben.tree(), "the database did not arrive")

        db = sqlite3.connect(ana.folder / "desk/leads.db", isolation_level=None)
        db.execute("insert into leads values('a new lead')")
        if CONTROL:
            db.close()
        (ana.folder / "desk").rename(ana.folder / "city")
        world.settle(ana, ben)
        figure = f"ben has {sorted(ben.tree())}, and is {ben.field('state', 'status')}"
        db.close()
        rig.expect({"desk/leads.db", "city/leads.db"} & set(ben.tree()), figure)
        return figure


rig.bar(check)
