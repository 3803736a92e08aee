"""`travel` exits 0 and leaves the space's former folder with all its files, since that was away during `attach --from`.

So it is with a drive that was not mounted then, and is now.

Right: "A folder that `attach --from` has left behind counts too."
CONTROL=1: the old folder is there during `attach`.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, away = world.join(ana, "ben"), world.root / "away"
        ana.write("sources.txt", b"a source's name\n")
        world.settle(ana, ben)
        if not CONTROL:
            ben.folder.rename(away)
        ben.do("attach", world.root / "new", "--from", ben.folder)
        if not CONTROL:
            away.rename(ben.folder)
        status, _ = ben.attempt("travel")
        figure = f"`travel` exits {status}, and the old folder has {sorted(ben.tree())}"
        rig.expect(status != 0 or not ben.tree(), figure)
        return figure
