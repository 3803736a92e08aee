"""A new database passes for a colleague's, and replaces it on every device.

Three people each make a `leads.db`. Ana's program and Cy's leave their row in the log, so their main files have
equal bytes. Ana's is saved, as a conflict copy of Ben's. Cy then syncs for the first time. His main file
is taken for Ana's version, and saved over it with his log. Her copy is deleted everywhere, and only her log stays,
under a name that fits no database. `attach` does the same.

Right: all three databases are kept, each with its own log.
CONTROL=1 has Cy sync once before he makes his.
"""

from databases import commit, words
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben, cy = rig.join(ana, "ben"), rig.join(ana, "cy")
        if CONTROL:
            cy.do("sync")
        commit(ana, "leads.db", "ana", closes=False)
        commit(cy, "leads.db", "cy", closes=False)
        for word in ("ben", "ben again"):
            commit(ben, "leads.db", word)
            ben.do("sync")
        ana.do("sync")
        rig.settle(cy, ana, ben)
        found = sorted(words(ana, file.name) for file in ana.folder.glob("*.db"))
        expect(found == [["ana"], ["ben", "ben again"], ["cy"]], f"ana's databases hold {found}; she has {sorted(ana.tree())}")
        return "each database was kept"
