"""`git gc` on one device leaves the repository with no objects on the others, until the pack is uploaded.

Ben has a sound copy of Ana's repository, and does not use it. Ana runs `git gc` on a slow link. The
deletion of the loose objects, which no brake holds, is published at once, ahead of the pack that
replaces them. Her laptop then goes off. Ben's repository fails `git fsck` and has lost all its history,
and his `status` is in sync. Right: a synced `.git` "passes `git fsck` on the other side".
CONTROL=1 gives Ana a fast link.
"""

import os
import subprocess
import time
from pathlib import Path

import rig
from rig import CONTROL, present
from world import Device, World


def git(device: Device, *args: str) -> subprocess.CompletedProcess[str]:
    argv: list[str | Path] = ["git", "-C", device.folder, "-c", "user.name=Ana", "-c", "user.email=ana@example.org", *args]
    return subprocess.run(argv, capture_output=True, text=True, env=os.environ | {"GIT_CONFIG_GLOBAL": os.devnull})


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        git(ana, "init")
        for number in range(10):
            (ana.folder / f"scan-{number}.bin").write_bytes(os.urandom(600_000))
            git(ana, "add", "-A")
            git(ana, "commit", "-m", f"scan {number}")
        ana.do("sync")
        ben.do("sync")
        rig.expect(git(ben, "fsck").returncode == 0, "the repository did not arrive whole")

        if not CONTROL:
            world.bytes_per_s["ana"] = 100_000
        git(ana, "gc", "--prune=now")
        time.sleep(8)
        ana.kill()
        ben.attempt("sync")
        fsck = git(ben, "fsck")
        figure = f"ben is {present(ben.status())['state']}; `git fsck` exits {fsck.returncode}: {fsck.stderr[:120]!r}"
        rig.expect(fsck.returncode == 0, figure)
        return figure


rig.bar(check)
