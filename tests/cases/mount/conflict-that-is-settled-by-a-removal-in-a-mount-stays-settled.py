"""A user in a mount settles a conflict by removing the colleague's side unread. His own takes the name, and he edits that.

Right: one file is left.
"""

import subprocess
from pathlib import Path

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect, wait_until
from world import World

EDITS = "sed -i s/his/next/ $0", "python3 -c \"t = open('$0').read(); open('$0', 'w').write(t.replace('his', 'next'))\""


def await_size(file: Path, size: int) -> None:
    wait_until(lambda: file.exists() and file.stat().st_size == size, 60, "setting up: the version in the mount")


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for way, edit in enumerate(EDITS):
                for attempt in range(40):  # chance decides which side keeps the name
                    file, hers = place / f"plan-{way}-{attempt}-", b"\0her version %d %d" % (way, attempt)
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
                ben.do("sync")
                await_size(file, len(b"\0his"))
                subprocess.run(["sh", "-ec", edit, file.name], cwd=place, check=True)
                sides = [data for path, data in agree(ben, place, ana).items() if path.startswith(file.name)]
                expect(sides == [b"\0next"], f"`{edit}` leaves {sides}")
            return "her side stays away"
