"""A backup brings back an older allow-list, with a `!` rule that has since been removed. What it allows is sent to everyone.

Right: an ignored path is never sent, until its user saves the rules without it.
CONTROL=1 leaves out the restore.
"""

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"/*\n!/desk\n!/sources\n")
        ana.do("sync")
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ana.write(".crannyignore", b"/*\n!/desk\n")
        ana.write("sources/names.txt", b"a source's name\n")
        world.settle(ana, ben)
        rig.after(3)
        if not CONTROL:
            run("cp", "-aT", backup, ana.folder)
        ana.attempt("sync", "--timeout", "20s")
        ben.do("sync")
        rig.expect(not ben.tree(), f"ben has {sorted(ben.tree())}")
        return "the sources stayed"
