"""A save over an unseen version, and then a rename, delete that version for everyone if the mount is offline.

Ben reads `desk/story.odt`. Ana saves her edit, and his device hears of it. Then he loses the network, saves his own edit
by way of a temporary file, and renames the folder (HOW=file: the file). Back online, only his text is left.

Right: both texts are in the space, under any names.
CONTROL=1 leaves the rename out.
"""

import os
import time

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
        put(ana, "desk/story.odt", b"\0first draft")
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            put(ana, "desk/story.odt", b"\0ana's afternoon of work")
            ana.do("sync")
            ben.do("sync")
            ben.disconnect()
            (place / "desk/story.tmp").write_bytes(b"\0ben's edit of the first draft")
            (place / "desk/story.tmp").rename(place / "desk/story.odt")
            time.sleep(3)
            if not CONTROL and os.environ.get("HOW") == "file":
                (place / "desk/story.odt").rename(place / "desk/final.odt")
            elif not CONTROL:
                (place / "desk").rename(place / "filed")
            time.sleep(5)
            ben.reconnect()
            files = {path: data for path, data in agree(ben, place, ana).items() if data}
            expect(b"\0ben's edit of the first draft" in files.values(), f"Ben's edit is gone: {files}")
            expect(b"\0ana's afternoon of work" in files.values(), f"Ana's edit, which Ben never saw, is gone: {files}")
            return f"both are kept: {list(files)}"
