"""A commit in a mount breaks the repository for every colleague until its large objects are up.

Ben commits a recording in his mount, on a slow line. The branch and the index are saved at once, and the object follows in the lane
for large files. He shuts the laptop. Ana's `sync` exits 0, and her repository, which was sound, fails `git fsck`, `git show` and `git clone`.

Right: "a `.git` directory syncs and passes `git fsck` on the other side" (docs/guide/folders.md): refs wait for their objects, as a folder's do.
CONTROL=1: Ben works in an ordinary folder.
"""

import os
import subprocess
import time
from pathlib import Path

import rig
from folders import found, put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


def git(project: Path, *args: str) -> subprocess.CompletedProcess[str]:
    argv = ["git", "-C", str(project), "-c", "user.name=x", "-c", "user.email=x@example.org", *args]
    return subprocess.run(argv, capture_output=True, text=True, check=args[0] != "fsck")


@rig.bar
def check() -> str:
    need_fuse()
    rig.need("git")
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "project/story.txt", b"a story\n")
        for args in ("init", "--template="), ("add", "."), ("commit", "-m", "first"):
            git(ana.folder / "project", *args)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            if CONTROL:
                ben.do("follow", ben.folder)
            project = (ben.folder if CONTROL else place) / "project"
            ben.do("limit", ben.folder, "--up", "200kB")
            (project / "interview.wav").write_bytes(os.urandom(30_000_000))
            git(project, "add", ".")
            git(project, "commit", "-m", "second")
            time.sleep(20)
            ben.kill()
        ana.do("sync")
        checked = git(ana.folder / "project", "fsck")
        expect(checked.returncode == 0, f"Ana's `sync` exits 0, and `git fsck` says: {(checked.stdout + checked.stderr)[:200]!r}")
        return "Ana's repository is sound"
