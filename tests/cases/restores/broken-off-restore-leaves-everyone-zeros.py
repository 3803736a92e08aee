"""A backup program gives its files their full size first, and is killed. The zeros replace newer versions for everyone.

One file ends in zeros, one has a hole, since the program wrote several parts at once, and one has nothing else.

Right: they are held like any half, and an edit of the same size is saved as ever.
CONTROL=1: the backup program writes the whole files, with their times.
"""

import os
import shutil

import rig
from disks import run
from rig import CONTROL

SIZE = 3_000_001


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        gaps = {"end": (1_000_003, SIZE), "hole": (70_001, 2_000_000), "all": (0, SIZE)}
        old = {name: os.urandom(SIZE) for name in gaps}
        for name, content in old.items():
            ben.write(name, content)
        ben.write("table", b"one" + bytes(4093))
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        for name in ("end", "all"):
            ben.write(name, b"the finished cut\n")
        world.settle(ben, ana)
        wanted = ben.tree()

        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        ana.do("sync")
        for name, (start, end) in gaps.items():
            if CONTROL:
                run("cp", "-a", backup / name, ana.folder)
            else:
                ana.write(name, old[name][:start] + bytes(end - start) + old[name][end:])
        ana.write("table", b"two" + bytes(4093))
        ana.attempt("sync", "--timeout", "60s")
        ben.do("sync")
        changed = sorted(name for name, content in ben.tree().items() if content != wanted[name])
        rig.expect(changed == ["table"], f"{changed} have changed for ben")
        ana.do("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() and all(ana.tree()[name] == wanted[name] for name in gaps), "the zeros stay")
        return "the zeros were held, and the edit was saved"
