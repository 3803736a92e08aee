"""A shared database is later saved with a log, and its link gives the new main file without that.

Right: the link keeps the last version that was whole, and goes on once the database is closed.
CONTROL=1: the program always closes the database.
"""

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, outsider = world.found("ana"), world.device("outsider", init=False)
        commit(ana, "notes.db", "first")
        link = ana.field("link", "share", "--follow", ana.folder / "notes.db")
        commit(ana, "notes.db", "second")
        commit(ana, "notes.db", "third", closes=CONTROL)
        world.settle(ana)
        outsider.do("open", link, outsider.folder / "during.db")
        shown = words(outsider, "during.db")
        rig.expect(shown in (["first"], ["first", "second", "third"]), f"the link gives {shown}, which was never saved")
        commit(ana, "notes.db", "fourth")
        world.settle(ana)
        outsider.do("open", link, outsider.folder / "after.db")
        rig.expect(words(outsider, "after.db") == words(ana, "notes.db"), "the link does not go on")
        return "the link gives only whole databases"
