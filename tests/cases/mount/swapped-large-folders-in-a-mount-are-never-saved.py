"""Two folders in a mount swap their names. Each has more files than a save takes, and theirs have the same names.

Right: `sync` saves that. CONTROL=1 renames only one.
"""

import rig
from folders import put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

FILES = 5100


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        ana.kill()
        for folder in "ab":
            for number in range(FILES):
                put(ana, f"{folder}/{number}", f"{folder} {number}".encode())
        ana.do("sync", timeout=300)
        with mounted(world, ana) as (ben, place):
            ben.do("sync", timeout=300)
            ben.do("pause")
            for old, new in [("a", "c"), ("b", "a"), ("c", "b")][: 1 if CONTROL else 3]:
                (place / old).rename(place / new)
            ben.do("resume")
            status = ben.attempt("sync", timeout=300)[0]
            expect(status == 0, f"`sync` exits {status}")
            ana.do("sync", timeout=300)
            moved = ana.folder / ("c" if CONTROL else "b")
            expect(all((moved / str(it)).read_text() == f"a {it}" for it in range(FILES)), "Ana's folder differs")
            return "the swap is saved"
