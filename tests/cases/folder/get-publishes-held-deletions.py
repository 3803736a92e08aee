"""Fetching five of 25 held files again deletes the other 20 everywhere, with no confirmation.

Ana deletes a folder of 25 files by mistake. `sync` holds the deletions, and exits 75. She needs five of
them at once, and asks for those with `cranny get`. The brake counts afresh in each process, now finds
only 20, and lets them go. Right: they stay held "until `--confirm` or `--undo`".
CONTROL=1 fetches four.
"""

import shutil

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths = [f"desk/story-{n}.txt" for n in range(25)]
        for path in paths:
            ana.write(path, path.encode())
        world.settle(ana, ben)
        shutil.rmtree(ana.folder / "desk")
        rig.expect(ana.attempt("sync")[1][0]["held_deletions"] == 25, "the brake does not hold them")

        for path in paths[: 4 if CONTROL else 5]:
            ana.do("get", ana.folder / path)
        world.settle(ana, ben)
        figure = f"{ana.field('held_deletions', 'status')} deletions are held, and ben has {len(ben.tree())} of 25 files"
        rig.expect(len(ben.tree()) == 25, figure)
        return figure


rig.bar(check)
