"""Ana makes a file private. After the history period, Ben's folder comes back from a backup from before that.

His copy has the same bytes, so it is adopted, and keeps the old mode under `SAFE`.

Right: it gets the mode that the space shows.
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
        put(ana, "sources.txt", b"names")
        sources = ana.folder / "sources.txt"
        sources.chmod(0o644)
        settle(ana, ben)
        backup = ben.backup("old")
        sources.chmod(0o600)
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
        ben.do("sync")
        mode = (ben.folder / "sources.txt").stat().st_mode & 0o777
        rig.expect(mode == 0o600, f"Ben's copy keeps the mode {mode:o}")
        return "the copy is private again"
