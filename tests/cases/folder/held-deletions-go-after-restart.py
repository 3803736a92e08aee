"""Deletions that the brake holds are published, unconfirmed, once `cranny run` has stopped.

A runaway script deletes 35 files within a few seconds. The first 15 pass, and `status` says that 20
are held. The user stops `cranny run` and asks for them back with `cranny deletions --undo`. That very
command deletes the 20 everywhere, and exits 0 with "Brought back 0 files". A restart of `run` or a
`sync` does the same. Right: held deletions stay held until `--confirm`, and `--undo` brings them back.
CONTROL=1 leaves `run` running.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths = [f"story-{n:02}.txt" for n in range(35)]
        for path in paths:
            ana.write(path, path.encode())
        world.settle(ana, ben)
        ana.start()
        ben.start()
        time.sleep(2)
        for path in paths[:15]:
            (ana.folder / path).unlink()
        rig.wait_until(lambda: len(ben.tree()) == 20, 8, "the first 15 deletions")
        for path in paths[15:]:
            (ana.folder / path).unlink()
        time.sleep(3)
        held = ana.field("held_deletions", "status")
        rig.expect(held == 20, f"the brake holds {held} deletions, not 20")
        ben.stop()

        if not CONTROL:
            ana.stop()
        status, lines = ana.attempt("deletions", ana.folder, "--undo")
        ben.attempt("sync")
        figure = f"20 held; `deletions --undo` exits {status} with {lines}; ana has {len(ana.tree())} of them and ben {len(ben.tree())}"
        rig.expect(set(paths[15:]) <= set(ben.tree()) and set(paths[15:]) <= set(ana.tree()), figure)
        return figure


rig.bar(check)
