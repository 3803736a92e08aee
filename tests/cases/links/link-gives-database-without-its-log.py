"""`share` exits 0 for a database that was saved with a log, and its link gives the main file without the log's rows.

Right: a database is never parted from its log. Either the link has every saved row, or `share` or `open` refuses.
CONTROL=1: the program closes the database.
"""

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, outsider = world.found("ana"), world.device("outsider", init=False)
        commit(ana, "notes.db", "first")
        commit(ana, "notes.db", "second", closes=CONTROL)
        status, lines = ana.attempt("share", ana.folder / "notes.db")
        links = [line["link"] for line in lines if "link" in line]
        if status or outsider.attempt("open", links[0], outsider.folder / "notes.db")[0]:
            return "it is refused"
        figure = f"ana has {words(ana, 'notes.db')}, and the link gives {words(outsider, 'notes.db')}"
        rig.expect(words(outsider, "notes.db") == words(ana, "notes.db"), figure)
        return figure
