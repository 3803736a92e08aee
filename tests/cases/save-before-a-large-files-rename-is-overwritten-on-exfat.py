"""On exFAT under FUSE, a file that its user saves just before a colleague's large file takes its name is destroyed.

That driver has no link, and no rename that refuses to replace. `strace` only holds `sync` up before each plain rename.

Right: both are kept. CONTROL=1: Ben saves before `sync` starts.
"""

import os
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

BENS = b"ben's only copy of an hour's work\n"


@rig.bar
def check() -> str:
    strace = rig.need("strace")
    with rig.Rig() as world, mounted("exfat", world.root / "drive", "128M") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("story.doc", bytes(range(256)) * 140_000)
        ana.do("sync")

        def save() -> None:
            ben.write(".goutputstream-1", BENS)
            os.rename(ben.folder / ".goutputstream-1", ben.folder / "story.doc")

        if CONTROL:
            save()
        calls = world.root / "calls"
        calls.touch()
        slow = [strace, "-f", "-o", str(calls), "--seccomp-bpf", "-e", "trace=renameat", "-e", "inject=renameat:delay_enter=3s"]
        with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL):
            if not CONTROL:
                rig.wait_until(lambda: '"story.doc"' in calls.read_text(), 120, "setting up: the rename")
                save()
        world.settle(ben, ana)
        rig.expect(BENS in ben.tree().values(), f"ben's save is nowhere: he has {sorted(ben.tree())}")
        return "both are kept"
