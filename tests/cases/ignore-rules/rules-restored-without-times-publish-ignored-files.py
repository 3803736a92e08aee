"""A backup is copied over the folder with `cp -r`, which keeps no times. Its older rules count at once, and ignored files go out.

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
        ana.write(".crannyignore", b"build/\n")
        ana.do("sync")
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        ana.write(".crannyignore", b"build/\nsources/\n")
        ana.write("sources/names.txt", b"a source's name\n")
        world.settle(ana, ben)
        rig.after(3)
        if not CONTROL:
            run("cp", "-rT", backup, ana.folder)
        ana.attempt("sync", "--timeout", "20s")
        ben.do("sync")
        rig.expect(not ben.tree(), f"ben has {sorted(ben.tree())}")
        ana.write(".crannyignore", b"build/\n")
        world.settle(ana, ben)
        rig.expect("sources/names.txt" in ben.tree(), "the rule cannot be dropped")
        return "the sources stayed until their user dropped the rule"
