"""A file has a conflict copy. Ben touches the file while Ana edits it, and the draft that she replaced becomes one more copy, or takes the name.

Right: Ana's edit has the name, and only the true conflict has a copy.
CONTROL=1 leaves the touch out.
"""

import os

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.odt", b"the first draft")
        world.settle(ana, ben)
        ana.write("story.odt", b"Ana's draft")
        ben.write("story.odt", b"Ben's draft")
        for device in (ana, ben) * 3:
            device.attempt("sync")
        wanted = ana.tree() | {"story.odt": b"the last word"}
        rig.expect(len(wanted) == 2 and ana.tree() == ben.tree(), f"there is no conflict: {wanted}")
        if not rig.CONTROL:
            os.utime(ben.folder / "story.odt")
        ben.attempt("sync")
        ana.write("story.odt", b"the last word")
        for device in (ana, ben) * 3:
            device.attempt("sync")
        rig.expect(ana.tree() == wanted == ben.tree(), f"ana has {ana.tree()}, and ben {ben.tree()}")
        return "the edit has the name, and no old draft is left"
