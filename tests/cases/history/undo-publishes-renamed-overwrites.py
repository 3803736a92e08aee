"""Thirty notes turn into noise, and are held. Ana renames their folder, and later runs `deletions --undo`.

That sends the noise to everyone, under the new names.
Right: `--undo` discards held overwrites, or goes on holding them. Nobody else gets them.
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
        sound = set(ben.tree().values())
        for name in names:
            ana.write(name, os.urandom(900))
        rig.expect(ana.attempt("sync")[0] == rig.NOT_FINISHED, "the overwrites are not held")
        if not rig.CONTROL:
            (ana.folder / "desk").rename(ana.folder / "desk-damaged")
        ana.attempt("sync")
        ana.attempt("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        noise = set(ben.tree().values()) - sound
        rig.expect(not noise, f"Ben has {len(noise)} files of noise")
        return "Ben has no noise"
