"""Ben keeps an ignored `notes.txt` in his mount. Ana saves a `notes.txt` of her own, which his hides. He reads his, and shares it.

Right: `share` refuses, as it does in a folder, or gives his. CONTROL=1: Ana saves nothing.
"""

import time

import rig
from folders import opened, put
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (ben.folder / ".crannyignore").write_text("notes.txt\n")
            time.sleep(2)
            (place / "notes.txt").write_bytes(b"Ben's own")
            if not CONTROL:
                put(ana, "notes.txt", b"the source is the mayor's driver")
            for device in (ben, ana) * 2:
                device.do("sync")
            expect((place / "notes.txt").read_bytes() == b"Ben's own", "setting up: his file is not shown")
            status, lines, text = ben.attempt("share", place / "notes.txt")
            if status:
                return f"`share` refuses: {text}"
            given = opened(world, lines[0]["link"])
            expect(given == b"Ben's own", f"the mount shows Ben's own file, and the link gives {given!r}")
            return "the link gives his file"
