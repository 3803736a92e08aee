"""Ana encrypts thirty notes in place, renames their folder, and runs `deletions --confirm`.

It exits 0 and says that they are deleted everywhere. Nothing is saved, and they are held again, however often she confirms.
Right: what `--confirm` reports has been saved.
CONTROL=1 leaves the rename out.
"""

import os

import rig
from offices import prose


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        names = [f"desk/{number}.txt" for number in range(30)]
        for name in names:
            ana.write(name, prose(name, 30).encode())
        world.settle(ana, ben)
        for name in names:
            ana.write(name, os.urandom(900))
        rig.expect(ana.attempt("sync")[0] == rig.NOT_FINISHED, "the overwrites are not held")
        if not rig.CONTROL:
            (ana.folder / "desk").rename(ana.folder / "sealed")
        ana.do("deletions", ana.folder, "--confirm")
        world.settle(ana, ben)
        rig.expect(ben.tree() == ana.tree(), "`--confirm` exits 0, and Ben keeps the notes in the clear")
        return "Ben has what Ana confirmed"
