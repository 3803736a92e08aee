"""In a mount, two folders that a colleague made swap names, and a line is appended to an unread file before that is saved. Nobody else writes.

Right: no conflict copy. CONTROL=1 saves the swap first.
"""

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "a/log", b"\0a")
            put(ana, "b/log", b"\0b")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: all((place / it / "log").exists() for it in "ab"), 60, "setting up: her files")
            if not CONTROL:
                ben.do("pause")
            for old, new in "at", "ba", "tb":
                (place / old).rename(place / new)
            if CONTROL:
                ben.do("sync")
            with (place / "a/log").open("ab") as log:
                log.write(b" more")
            ben.do("resume")
            files = {path: data for path, data in agree(ben, place, ana).items() if data}
            expect(files == {"a/log": b"\0b more", "b/log": b"\0a"}, f"everyone has {files}")
            return "the swap and the line are saved, and nothing else"
