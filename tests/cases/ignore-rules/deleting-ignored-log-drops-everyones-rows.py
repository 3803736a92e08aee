"""Deleting an ignored log deletes it on every device, and its saved rows with it.

Ana's program leaves a row in `leads.db-wal`, and that is saved. Ben ignores `*-wal`, and clears away his copy of it.

Right: "an ignored path is neither sent, fetched nor deleted", so Ana's database keeps its row.
CONTROL=1: Ben leaves the log where it is.
"""

from databases import commit, words
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        ben.write(".crannyignore", b"*-wal\n")
        commit(ana, "leads.db", "first")
        commit(ana, "leads.db", "second", closes=False)
        rig.settle(ana, ben)
        if not CONTROL:
            (ben.folder / "leads.db-wal").unlink(missing_ok=True)
        rig.settle(ben, ana)
        found = words(ana, "leads.db")
        expect(found == ["first", "second"], f"ana's database holds {found}, and her folder {sorted(ana.tree())}")
        return "ana's database kept its rows"
