"""Ben corrects the hour inside a photograph in his mount, with a tool that writes in place and keeps the file's time. His next backup misses it.

Backup programs and Git notice such an edit by the file's change time. A mount gave the modification time for that.

Right: every change of bytes or mode moves the change time, here or on another device, and a restart does not.
With CONTROL=1 the tool sets a new time.
"""

import os
import subprocess
from pathlib import Path

from folders import found, put, settle
from mounts import mounted, need_fuse, restart
from rig import CONTROL, after, bar, expect, wait_until
from world import World

TAKEN = 1_772_359_200, 1_772_359_200


def correct(photo: Path, hour: bytes) -> None:
    with open(photo, "r+b") as file:
        file.write(hour)
    os.utime(photo, None if CONTROL else TAKEN)


@bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "quay.jpg", b"10:00" + os.urandom(50_000))
        os.utime(ana.folder / "quay.jpg", TAKEN)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            photo = place / "quay.jpg"

            def is_backed_up() -> bool:
                after(2)  # The kernel keeps a file's times for a second.
                tar = ["tar", "-cvf", world.root / "backup", "-g", world.root / "state", "--no-check-device", "-C", place, "."]
                return b"quay.jpg" in subprocess.run(list(map(str, tar)), capture_output=True, check=True).stdout

            wait_until(photo.read_bytes, 30, "setting up: the photograph")
            expect(is_backed_up() and not is_backed_up(), "setting up: the first backups")
            for what, change in {
                "his edit": lambda: correct(photo, b"11:00"),
                "his `chmod`": lambda: photo.chmod(0o640),
                "her edit": lambda: correct(ana.folder / photo.name, b"12:00"),
                "her `chmod`": lambda: (ana.folder / photo.name).chmod(0o600),
            }.items():
                change()
                settle(ben, ana)
                expect(is_backed_up(), f"the backup misses {what}")
            changed = []
            for _ in range(2):
                restart(ben, place)
                changed.append(photo.stat().st_ctime_ns)
            expect(changed[0] == changed[1] and not is_backed_up(), "a restart moves the change time")
        return "the backup has each change"
