"""Ben's folder comes back from a backup that is older than the history period. Ana has edited the story since.

The old copy is skipped, and keeps the present story out of the folder, with every later edit of it. `sync` exits 0.

Right: the story arrives, or `sync` exits 75.
CONTROL=1 has a longer period, so the space still knows the old version.
"""

import shutil

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, NOT_FINISHED
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "30d" if CONTROL else "1s")
        ben = join(world, ana, "ben")
        put(ana, "story.odt", b"first draft")
        settle(ana, ben)
        backup = ben.backup("old")
        put(ana, "story.odt", b"corrected")
        settle(ana, ben)
        ben.do("compact", ben.folder)
        rig.wait_until(
            lambda: CONTROL or (ana.do("compact", ana.folder) and len(ana.do("history", ana.folder / "story.odt")) == 1 and rig.after(1)),
            90,
            "setting up: the first draft is not freed",
        )
        settle(ana, ben)
        shutil.rmtree(ben.folder)
        shutil.copytree(backup / "folder", ben.folder)
        status = ben.attempt("sync")[0]
        held = tree(ben).get("story.odt")
        rig.expect(held == b"corrected" or status == NOT_FINISHED, f"`sync` exits {status}, and the story is {held!r}")
        return "the story arrives, or `sync` says that it has not"
