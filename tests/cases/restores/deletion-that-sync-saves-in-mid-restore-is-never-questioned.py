"""A backup program first deletes what its backup lacks, and then writes. Ana's `sync` runs in between, with no `run`.

Right: once an old copy or the old marker shows the restore, the deletion joins the question, and `--undo` brings Ben's file back.
CONTROL=1 syncs only after the restore.
"""

import rig
from backups import take
from disks import run
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("ours.doc", b"the first draft\n")
        world.settle(ana, ben)
        backup = take(ana)
        ben.write("ours.doc", b"his second draft\n")
        ben.write("his.doc", b"his notes\n")
        world.settle(ben, ana)
        before = ben.tree()
        (ana.folder / "his.doc").unlink()
        if not CONTROL:
            ana.do("sync")
        ana.write("ours.doc", b"the first draft\n")
        answer(ana, "--undo", "his.doc", "ours.doc")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == before, f"Ben has {ben.tree()}")
        if not CONTROL:
            (ana.folder / "his.doc").unlink()
            ana.do("sync")
            run("cp", "-a", f"{backup}/.", ana.folder)
            answer(ana, "--undo", "his.doc")
            world.settle(ana, ben)
            rig.expect(ana.tree() == ben.tree() == before, f"after a restore with its marker, Ben has {ben.tree()}")
        return "nothing is undone"
