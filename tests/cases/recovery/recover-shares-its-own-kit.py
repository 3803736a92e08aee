"""`recover` saves the recovery kit for every member, if the kit's file is in the folder.

Ana makes a folder on a new computer, puts `kit.txt` there, and runs `recover` on it. `create --kit-file`
refuses such a place, since "a kit in a synced folder would go to everyone there", but `recover` does not. Whoever
has the kit can become an admin at any time, and nobody can replace it.

Right: `recover` refuses, or leaves the kit out.
CONTROL=1: the kit is beside the folder.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        new = world.device("new")
        file = (new.folder.parent if CONTROL else new.folder) / "kit.txt"
        file.write_text(ana.kit)
        status, _ = new.attempt("recover", new.folder, "--kit-file", file)
        ben.do("sync")
        figure = f"`recover` exits {status}; ben, a writer, has {sorted(ben.tree())}"
        rig.expect(ana.kit.encode() not in ben.tree().values(), figure)
        return figure
