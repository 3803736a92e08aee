"""An editor's save that a swap caught is deleted at the next start, if `sync` is killed before it can put it back.

Ben saves, by renaming a new file over the old, just after `sync` has checked the path. The swap moves his file
to the staging directory, under a name that describes the old inode. `sync` is killed there. The next one takes the
file for a download of its own, and deletes it. `strace` only holds `sync` up around the swap.

Right: a save "at the very moment of the swap comes back as `NAME.local-1.EXT`", and a kill loses nothing.
CONTROL=1 leaves out the kill.
"""

import os
import signal
import subprocess
from pathlib import Path

import rig
from rig import CONTROL

BENS = b"ben's only copy of an hour's work\n"


@rig.bar
def check() -> str:
    strace = rig.need("strace")
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.doc", b"the first draft\n")
        world.settle(ana, ben)
        ana.write("story.doc", b"ana's second draft\n")
        ana.do("sync")
        calls, file = world.root / "calls", ben.folder / "story.doc"
        slow = [strace, "-f", "-o", str(calls), "-e", "trace=renameat2", "-e", "inject=renameat2:delay_enter=3s:delay_exit=3s"]
        with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as sync:
            rig.wait_until(lambda: "RENAME_EXCHANGE" in calls.read_text(), 60, "setting up: the swap")
            ben.write(".goutputstream-1", BENS)
            os.rename(ben.folder / ".goutputstream-1", file)
            rig.wait_until(lambda: file.read_bytes() != BENS, 30, "setting up: the swap's end")
            if not CONTROL:
                os.kill(int(Path(f"/proc/{sync.pid}/task/{sync.pid}/children").read_text()), signal.SIGKILL)
        world.settle(ben, ana)
        rig.expect(BENS in ben.tree().values(), f"ben's save is nowhere; he has {ben.tree()}")
        return f"ben has {ben.tree()}"
