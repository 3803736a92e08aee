"""A file that a device ignores does not reach it as a conflict copy either.

Cy ignores `sources.txt`. Ana and Ben edit it at once. A copy that Cy had before the rule is never published as a new file.
CONTROL=1 has them edit in turn.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben, cy = rig.join(ana, "ben"), rig.join(ana, "cy")
        cy.write(".crannyignore", b"sources.txt\n")
        for name in ("sources.txt", "later.txt"):
            ana.write(name, b"\0ana's")
            if CONTROL:
                rig.settle(ana, ben)
            ben.write(name, b"\0ben's")
        rig.settle(ana, ben, cy)
        expect(not any(path.startswith("sources") for path in cy.tree()), f"cy has {sorted(cy.tree())}")

        cy.write(".crannyignore", b"sources.txt\nlater.txt\n")
        cy.do("sync")
        for copy in ana.folder.glob("later.conflict-*"):
            copy.unlink()
        rig.settle(ana, cy)
        expect(not list(ana.folder.glob("later.conflict-*")), "cy's ignored copy was published")
        return "no side of an ignored file was fetched or sent"
