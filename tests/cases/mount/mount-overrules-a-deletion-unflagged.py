"""Ben edits a file in a paused mount while Ana deletes it. The file stays, as it should, but nobody is told.

Right: Ben's `status` flags it, as it does in a folder. CONTROL=1 has Ana edit it too.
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
            put(ana, "story", b"\0first")
            agree(ben, place, ana)
            ben.do("pause")
            (place / "story").write_bytes(b"\0his")
            if CONTROL:
                put(ana, "story", b"\0hers")
            else:
                (ana.folder / "story").unlink()
            ana.do("sync")
            ben.do("resume")
            expect(b"\0his" in agree(ben, place, ana).values(), "Ben's edit is gone")
            expect(ben.do("status")[0]["conflicts"], "Ben's `status` flags nothing")
            return "it is flagged"
