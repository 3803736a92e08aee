"""Ana removes two folders with no files, and gives the name of one to a file. After the history period, Ben's folder comes back from before that.

Both folders are saved as new. One returns for everyone, and the other pushes Ana's file aside as a conflict copy.

Right: a restored folder publishes nothing old.
CONTROL=1 has a longer period, so the space still knows the old state.
"""

import shutil

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "30d" if CONTROL else "1s")
        ben = join(world, ana, "ben")
        for name in ("drafts", "plan", "plan/2026"):
            (ana.folder / name).mkdir()
        put(ana, "sources.txt", b"names")
        sources = ana.folder / "sources.txt"
        settle(ana, ben)
        backup = ben.backup("old")
        for name in ("drafts", "plan/2026", "plan"):
            (ana.folder / name).rmdir()
        put(ana, "plan", b"the plan")
        put(ana, "sources.txt", b"more names")
        settle(ana, ben)
        ben.do("compact", ben.folder)
        rig.wait_until(
            lambda: CONTROL or (rig.after(3) and ana.do("compact", ana.folder) and len(ana.do("history", sources)) == 1),
            90,
            "setting up: the old versions are not freed",
        )
        settle(ana, ben)
        shutil.rmtree(ben.folder)
        shutil.copytree(backup / "folder", ben.folder)
        ben.attempt("sync")
        ana.do("sync")
        names = sorted(it.name + "/" * it.is_dir() for it in ana.folder.iterdir() if it.name != ".cranny")
        rig.expect(names == ["plan", "sources.txt"], f"Ana's folder holds {names}")
        return "nothing old is published"
