"""A file that its user saves just as a colleague's version is swapped in is destroyed, on NTFS.

A disk that cannot exchange two names (NTFS, and NFS likewise) gets a link to the old file, and then a
plain rename over the path. An editor's save between the two is unlinked by that rename. `strace`
only holds `sync` up around the link, as a busy computer may.

Right: "someone writes to a file while it is being replaced: both are kept".
CONTROL=1: Ben saves before `sync` starts.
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
    with rig.Rig() as world, mounted("ntfs", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("story.doc", b"the first draft\n")
        world.settle(ana, ben)
        ana.write("story.doc", b"ana's second draft\n")
        ana.do("sync")

        def save() -> None:
            ben.write(".goutputstream-1", BENS)
            os.rename(ben.folder / ".goutputstream-1", ben.folder / "story.doc")

        def is_half_swapped() -> bool:
            return any((ben.folder / ".cranny/staging").glob("spare*")) or not (ben.folder / "story.doc").exists()

        if CONTROL:
            save()
        slow = [strace, "-f", "-o", "/dev/null", "--seccomp-bpf", "-e", "trace=linkat", "-e", "inject=linkat:delay_enter=2s:delay_exit=4s"]
        with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL) as sync:
            if not CONTROL:
                rig.wait_until(is_half_swapped, 60, "the swap")
                save()
        world.settle(ben, ana)
        figure = f"`sync` exits {sync.returncode}; ben has {ben.tree()}"
        rig.expect(BENS in ben.tree().values(), f"ben's save is nowhere: {figure}")
        return figure
