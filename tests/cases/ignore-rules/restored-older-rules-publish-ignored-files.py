"""A backup that is copied over the folder brings back older ignore rules, and what a later rule kept back is sent to everyone.

Right: an ignored path is never sent, until its user saves the rules without it.
"""

import rig
from disks import run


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
        run("cp", "-aT", backup, ana.folder)
        ana.attempt("sync", "--timeout", "20s")
        ben.do("sync")
        rig.expect(not ben.tree(), f"ben has {sorted(ben.tree())}")
        ana.write(".crannyignore", b"build/\n")
        world.settle(ana, ben)
        rig.expect("sources/names.txt" in ben.tree(), "the rule cannot be dropped")
        return "the sources stayed until their user dropped the rule"
