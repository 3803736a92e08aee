"""Its user renames half a file that a killed restore has left, or the folder that it is in, and the half reaches everyone.

The backup program writes in place or makes a new inode, and the rename comes before or after the half is held.

Right: the half and its move are held, and `deletions --undo` brings the whole file back. A renamed edit is saved as ever.
CONTROL=1 renames nothing.
"""

import itertools
import shutil

import rig
from disks import run
from rig import CONTROL

FINISHED = b"the finished report\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ways = {f"{is_new:d}{is_held:d}": (is_new, is_held) for is_new, is_held in itertools.product((False, True), repeat=2)}
        for name in [*ways, "edit"]:
            ben.write(f"drafts-{name}/{name}.txt", b"the first draft\n")
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        for name in ways:
            ben.write(f"drafts-{name}/{name}.txt", FINISHED)
        world.settle(ben, ana)
        wanted = ben.tree()
        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.do("sync")

        for name, (is_new, is_held) in ways.items():
            half = ana.folder / f"drafts-{name}/{name}.txt"
            if is_new:
                half.unlink()
            half.write_bytes(b"the firs")
            if is_held:
                ana.attempt("sync", "--timeout", "20s")
            if not CONTROL and is_held:
                half.rename(ana.folder / "renamed.txt")
            elif not CONTROL:
                half.parent.rename(ana.folder / f"final-{name}")
            status = ana.attempt("sync", "--timeout", "20s")[0]
            ben.do("sync")
            rig.expect(status != 0 and ben.tree() == wanted, f"{name}: `sync` exits {status}, and ben has {ben.tree()}")
            ana.do("deletions", ana.folder, "--undo")
            world.settle(ana, ben)
            rig.expect(ana.tree() == wanted == ben.tree(), f"{name}: after the undo ana has {ana.tree()}, and ben {ben.tree()}")

        (ana.folder / "drafts-edit/edit.txt").write_bytes(b"shorter\n")
        (ana.folder / "drafts-edit/edit.txt").rename(ana.folder / "edited.txt")
        world.settle(ana, ben)
        versions = ben.do("history", ben.folder / "edited.txt")
        rig.expect(ben.tree() == ana.tree() and len(versions) == 2, f"ben has {ben.tree()} and {versions}")
        return "each half was held with its move"
