"""A file that is deleted or renamed after a whole laptop's restore has ended, and before Cranny runs, stays so.

It is the other side of `half-restored-laptop-deletes-for-everyone`.
"""

import shutil

import rig
from disks import run
from holds import answer


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in ("top.txt", "stories/deleted.txt", "stories/draft.txt"):
            ben.write(name, name.encode())
        world.settle(ben, ana)
        laptop, backup = ana.folder.parent, world.root / "backup"
        run("cp", "-a", laptop, backup)
        shutil.rmtree(laptop)
        run("cp", "-a", backup, laptop)
        rig.after(1)
        (ana.folder / "top.txt").unlink()
        (ana.folder / "stories/deleted.txt").unlink()
        (ana.folder / "stories/draft.txt").rename(ana.folder / "stories/final.txt")
        ana.write("stories/new.txt", b"a new story\n")
        answer(ana, "--confirm", "top.txt", "stories/deleted.txt")
        world.settle(ana, ben)
        figure = f"ben has {sorted(ben.tree())}"
        rig.expect(sorted(ben.tree()) == ["stories/final.txt", "stories/new.txt"], figure)
        return figure
