"""On exFAT under FUSE, `sync` is killed as it replaces one of many files. The drive is plugged in again, which numbers its inodes anew.

Right: each path gets its own new version, with no conflict. CONTROL=1 leaves the drive plugged in.
"""

import os
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

NAMES = [f"story{number:02}.doc" for number in range(24)]


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")

        def replug() -> None:
            if not CONTROL:
                drive.unmount()
                drive.mount()

        def write(edition: int) -> dict[str, bytes]:
            meant = {name: f"{name}\n".encode() * (edition * len(NAMES) + number + 1) for number, name in enumerate(NAMES)}
            for name, text in meant.items():
                ana.write(name, text)
            ana.do("sync")
            return meant

        write(0)
        ben.do("sync")
        for edition, name in enumerate(NAMES[2::4], 1):
            meant = write(edition)
            replug()
            # The old file has left its path by then.
            killing = [rig.need("strace"), "-f", "-o", os.devnull, "-P", name, "-e", "inject=renameat2:signal=KILL:when=2"]
            sync = subprocess.run([*killing, *ben.argv("sync")], env=ben.env, capture_output=True)
            rig.expect(sync.returncode != 0, "setting up: the kill")
            replug()
            world.settle(ben, ana)
            for device in ana, ben:
                files = device.tree()
                wrong = {path: files.get(path, b"")[:11] for path in files | meant if files.get(path) != meant.get(path)}
                rig.expect(not wrong, f"after a kill at {name}, {device.name} has {wrong}")
        return "each file has its own bytes"
