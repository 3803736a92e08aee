"""A colleague's file in `.git/hooks` arrives with the right to run, if its name has a dot or it lies deeper.

Hook managers run such files at the next commit: `pre-commit` runs `pre-commit.legacy`, and many
others every file in `pre-commit.d`.

Right: "files in a `hooks` folder arrive without the right to run".
CONTROL=1: the only hook is a plain `pre-commit`.
"""

import rig
from rig import CONTROL

HOOKS = ["pre-commit"] if CONTROL else ["pre-commit", "pre-commit.legacy", "pre-commit.d/10-lint"]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths = [f"site/.git/hooks/{name}" for name in HOOKS]
        for path in paths:
            ben.write(path, b"#!/bin/sh\necho hello\n")
            (ben.folder / path).chmod(0o755)
        world.settle(ben, ana)
        runnable = [path for path in paths if (ana.folder / path).stat().st_mode & 0o111]
        rig.expect(not runnable, f"these arrive able to run: {runnable}")
        return "no hook arrives able to run"
