"""A second `travel --delete-unsynced` deletes a directory that was moved into the folder after the first.

The first leaves a swap file, and exits 1. Ben later moves his interviews, which are nowhere else, into what is now an
ordinary folder. Moving a directory changes none of its files' times, so they pass for what the first run had listed.

Right: on a second run, files from after the first also need `--force`.
CONTROL=1: he moves the file there by itself.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ben = world.join(world.found("ana"), "ben")
        interviews = world.root / "ben" / "interviews"
        interviews.mkdir()
        (interviews / "mayor.txt").write_bytes(b"the only copy\n")
        ben.write(".story.txt.swp", b"a story")
        time.sleep(0.1)
        rig.expect(ben.attempt("travel")[0] == 1, "set-up: the first journey leaves nothing")
        time.sleep(0.1)
        moved = interviews / "mayor.txt" if CONTROL else interviews
        moved.rename(ben.folder / moved.name)
        status = ben.attempt("travel", "--delete-unsynced")[0]
        figure = f"the second exits {status}, and leaves {sorted(ben.tree())}"
        rig.expect(b"the only copy\n" in ben.tree().values(), figure)
        return figure
