"""Ben puts a recording in his folder, with the time that his recorder gave it, and moves the folder to another disk.

The space is older than its history period. `attach --from` and `sync` exit 0 and never save the recording, and `status`
says that it was "changed, moved or deleted elsewhere", and to delete it. No other device has ever had it.

Right: the recording is saved, or at least nothing says that the space has had it.
CONTROL=1 gives the recording the present time.
"""

import os
import shutil

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        ben = join(world, ana, "ben")
        for text in (b"first draft", b"corrected"):
            put(ana, "story.odt", text)
            settle(ana, ben)
        ben.do("compact", ben.folder)
        rig.wait_until(
            lambda: ana.do("compact", ana.folder) and len(ana.do("history", ana.folder / "story.odt")) == 1 and rig.after(1),
            90,
            "setting up: the first draft is not freed",
        )
        settle(ana, ben)
        put(ben, "interview.wav", b"the only copy")
        recording = ben.folder / "interview.wav"
        made = recording.stat().st_mtime + (5 if CONTROL else -3600)
        os.utime(recording, (made, made))
        old, ben.folder = ben.folder, ben.root / "other-disk"
        shutil.copytree(old, ben.folder)
        shutil.rmtree(old)
        ben.attempt("attach", ben.folder, "--from", old)
        status, lines, _ = ben.attempt("sync")
        ana.do("sync")
        skipped = lines[0]["skipped"]
        is_told_truly = status != 0 and "elsewhere" not in str(skipped)
        rig.expect("interview.wav" in tree(ana) or is_told_truly, f"`sync` exits {status}, and has not saved it: {skipped}")
        return "the recording is saved"
