"""A space that is joined inside a folder which `travel` has left makes `travel` forget the rest of that folder.

Ben's first `travel` leaves an editor's backup of a story, and exits 1. Later he joins again, in a subfolder. His next
`travel` removes only that subfolder, and exits 0.

Right: `travel` exits 0 only if every folder is gone or empty, and otherwise lists what is still on the device.
CONTROL=1: he joins in a folder beside it.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt~", b"a source's name\n")
        rig.expect(ben.attempt("travel")[0] == 1, "set-up: the first journey leaves nothing")
        invite = ana.field("invite", "invite", ana.folder)
        ana.start()
        ben.do("join", invite, (ben.folder.parent if CONTROL else ben.folder) / "again")
        status = ben.attempt("travel")[0]
        figure = f"the next `travel` exits {status}, and leaves {sorted(ben.tree())}"
        rig.expect(status != 0 or not ben.tree(), figure)
        return figure
