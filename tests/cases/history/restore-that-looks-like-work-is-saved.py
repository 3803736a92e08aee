"""Three things that a restore does before its marker comes, or without one, are saved for everyone with no question.

An old file with no time undoes Ana's own edit, an old copy that she has edited undoes Ben's, and a deletion takes his new file.

Right: Ben's folder stays as it was. CONTROL=1 leaves out the restore.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in "hers.doc", "ours.doc":
            ana.write(name, b"the first draft\n")
        world.settle(ana, ben)
        ana.write("hers.doc", b"her second draft\n")
        ben.write("ours.doc", b"his second draft\n")
        ben.write("his.doc", b"his notes\n")
        world.settle(ana, ben)
        before = ben.tree()
        if not CONTROL:
            ana.write("hers.doc", b"the first draft\n")
            ana.write("ours.doc", b"the first draft\nand a line\n")
            (ana.folder / "his.doc").unlink()
        world.settle(ana, ben)
        undone = sorted(name for name, content in before.items() if content not in ben.tree().values())
        rig.expect(not undone, f"the restore has undone {undone} for Ben")
        return "nothing is undone"
