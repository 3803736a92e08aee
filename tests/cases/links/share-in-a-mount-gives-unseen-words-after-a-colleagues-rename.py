"""Ben reads `draft/story.txt` in his mount. Ana adds a source's name, and renames the folder. Ben shares the story without reading it again.

Right: `share` refuses, since it goes by what he last read. CONTROL=1 has Ben rename the folder.
"""

import rig
from folders import opened, put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "draft/story.txt", b"a source says")
            agree(ben, place, ana)
            put(ana, "draft/story.txt", b"the mayor's driver says")
            for device in ana, ben:
                device.do("sync")
            top = place if CONTROL else ana.folder
            (top / "draft").rename(top / "final")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until((place / "final/story.txt").exists, 60, "setting up: the rename")
            status, lines, text = ben.attempt("share", place / "final/story.txt")
            if status:
                return f"`share` refuses: {text}"
            given = opened(world, lines[0]["link"])
            expect(given == b"a source says", f"the link gives words that Ben never saw: {given!r}")
            return "the link gives what he read"
