"""A save in a mount has met a colleague's unseen version, which keeps the name. The next save removes the file, and a `sync` comes before the new one.

The saver's own conflict copy has taken the name by then, and is overwritten. The colleague's version stays deleted.

Right: both sides are kept. CONTROL=1 writes the new file at once.
"""

from pathlib import Path

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect, wait_until
from world import World

HERS = b"\0her version"


def await_size(file: Path, size: int) -> None:
    wait_until(lambda: file.stat().st_size == size, 60, "setting up: her version in the mount")


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for attempt in range(40):  # chance decides which side keeps the name
                file, hers = place / f"plan{attempt}", HERS + b"%d" % attempt
                put(ana, file.name, b"\0first")
                agree(ben, place, ana)
                put(ana, file.name, hers)
                for device in ana, ben:
                    device.do("sync")
                await_size(file, len(hers))
                file.write_bytes(b"\0his")
                for device in ben, ana:
                    device.do("sync")
                if (ana.folder / file.name).read_bytes() == hers:
                    break
            await_size(file, len(hers))
            file.unlink()
            if not CONTROL:
                ben.do("sync")
                wait_until(file.exists, 60, "setting up: his copy takes the name")
            file.write_bytes(b"\0his next")
            expect(hers in agree(ben, place, ana).values(), "Ana's version is only in the history")
            return "both sides are kept"
