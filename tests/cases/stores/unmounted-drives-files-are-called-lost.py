"""A directory for content only is an empty mount point on Ben's computer, or his remote is signed in to another account. Such a store is to
count as out. Yet his `get` and `check` say that no store has the film, exit 1, and advise a repair.

Right: both say that the store is out (exit 75), and call nothing lost (ST4, CM7). CONTROL=1 leaves no empty folder behind.
"""

import os

from folders import found, join, put, settle
from rig import CONTROL, NOT_FINISHED, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, drive = found(world, "ana", world.stores), world.root / "drive"
        ben = join(world, ana, "ben", [], ["--names-only"])
        ana.do("store", "add", ana.folder, f"file://{drive}", "--content-only", "--staleness", "0s")
        put(ana, "witness.mov", os.urandom(17 << 20))
        settle(ana, ben)
        drive.rename(world.root / "unmounted")
        if not CONTROL:
            drive.mkdir()
        fetched, _, said = ben.attempt("get", ben.folder / "witness.mov", timeout=10)
        checked, lines, _ = ben.attempt("check", ben.folder, timeout=10)
        damaged = [path for line in lines for path in line.get("damaged", [])]
        figure = f"`get` exits {fetched}: {said[:120]!r}; `check` exits {checked}, and calls {damaged} lost"
        expect(not damaged and (fetched == NOT_FINISHED or "good copy" not in said), figure)
        return figure
