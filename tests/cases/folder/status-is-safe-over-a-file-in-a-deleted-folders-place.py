"""`status` says "SAFE. All your work is saved" although a new file is in no store.

Ben removes the empty folder `notes`. Ana, whose `cranny run` is not running, removes it too, and writes a file of that name.
Right: one change is queued, and the state is not SAFE.
CONTROL=1 leaves Ben's removal out.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        (ana.folder / "notes").mkdir()
        world.settle(ana, ben)
        if not CONTROL:
            (ben.folder / "notes").rmdir()
            ben.do("sync")
        (ana.folder / "notes").rmdir()
        ana.write("notes", b"nowhere else\n")
        line = ana.attempt("status")[1][0]
        ben.do("sync")
        assert not ben.tree()
        figure = f"with the file unsaved, `status` is {line['state']} with {line['queued']} queued"
        rig.expect(line["queued"] or line["skipped"] or line["waiting"], figure)
        return figure


rig.bar(check)
