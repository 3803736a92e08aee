"""A read that fails in a mount counts as having seen that version, so the next save replaces it with no conflict copy.

Ben's editor has read `story.odt`. Ana saves her edit, and his device hears of it just before it loses the network. The editor notices
the change and tries to reload, which gives an I/O error. It keeps its text, and Ben saves that.

Right: he "saves over a version that he has not seen", so both are kept.
CONTROL=1 leaves the reload out.
"""

import time

import rig
from folders import put
from mounts import agree, error_of, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "story.odt", b"\0first draft")
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            put(ana, "story.odt", b"\0ana's edit")
            ana.do("sync")
            ben.do("sync")
            ben.disconnect()
            time.sleep(2)
            if not CONTROL and not error_of((place / "story.odt").read_bytes):
                return "the mount had fetched her edit"
            (place / "story.odt").write_bytes(b"\0ben's edit")
            ben.reconnect()
            files = agree(ben, place, ana)
            expect({b"\0ana's edit", b"\0ben's edit"} <= set(files.values()), f"a side is gone: {files}")
            return f"both are kept: {list(files)}"
