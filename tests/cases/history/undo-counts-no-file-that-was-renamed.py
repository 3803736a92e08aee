"""Thirty of Ana's notes turn into noise, and are held. Ben renames their folder. `deletions --undo` discards the noise, and reports no file.

Right: it counts the files that it has brought back.
CONTROL=1 leaves the rename out.
"""

import os

import rig
from offices import prose


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        names = [f"desk/{number}.txt" for number in range(30)]
        for name in names:
            ana.write(name, prose(name, 30).encode())
        world.settle(ana, ben)
        for name in names:
            ana.write(name, os.urandom(900))
        rig.expect(ana.attempt("sync")[0] == rig.NOT_FINISHED, "the overwrites are not held")
        if not rig.CONTROL:
            (ben.folder / "desk").rename(ben.folder / "archive")
        world.settle(ben, ana)
        count = ana.field("undone", "deletions", ana.folder, "--undo")
        rig.expect(ana.tree() == ben.tree(), "the notes are not back")
        rig.expect(count == len(names), f"`--undo` has brought back {len(names)} files, and says {count}")
        return "the count is right"
