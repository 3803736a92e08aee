"""A backup is copied over the folder beside `run`, and reaches `.cranny` last. Its old database, which has a log, stays saved as an edit.

Right: after a restore, nothing old is published. CONTROL=1: the marker comes with the database.
"""

import rig
from backups import copy_beside_run, take
from databases import commit, words
from holds import expect_held
from rig import CONTROL

PARTS = ["notes.db", "notes.db-wal"]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        commit(ben, "notes.db", "first", closes=False)
        world.settle(ben, ana)
        backup = take(ana)
        commit(ben, "notes.db", "second")
        commit(ben, "notes.db", "third", closes=False)
        world.settle(ben, ana)
        copy_beside_run(ana, backup, "-a", *([[*PARTS, ".cranny"]] if CONTROL else [PARTS, [".cranny"]]))
        world.settle(ana, ben)
        rows = words(ben, "notes.db")
        rig.expect(rows == ["first", "second", "third"], f"Ben's database now has {rows}")
        expect_held(ana)
        rig.expect(words(ana, "notes.db") == rows, "the marker has not given Ana the later rows")
        return "the later rows stand"
