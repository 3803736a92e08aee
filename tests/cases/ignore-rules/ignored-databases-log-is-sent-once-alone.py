"""The log of an ignored database is published once that database is moved away.

Ana ignores `sources.db`. Its log holds a row, and is kept back with it. She then moves the database out of the folder,
to be safe, and overlooks the log.

Right: the rows of a database that was always ignored reach nobody.
CONTROL=1 leaves the database where it is.
"""

from databases import commit
from rig import CONTROL, Rig, bar, expect

SECRET = "the source is the minister's driver"


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        ana.write(".crannyignore", b"sources.db\n")
        commit(ana, "sources.db", SECRET, closes=False)
        rig.settle(ana, ben)
        if not CONTROL:
            (ana.folder / "sources.db").rename(rig.root / "sources.db")
        rig.settle(ana, ben)
        leaked = [name for name, data in ben.tree().items() if SECRET.encode() in data]
        expect(not leaked, f"ben can read the row in {leaked}")
        return "the log stayed back"
