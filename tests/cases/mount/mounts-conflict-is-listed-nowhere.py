"""`status` lists no conflict on a device that works in a mount, even if its own edit has lost the file's name.

Ben edits `story.odt` in his mount while he is offline, and so does Ana in her folder.

Right: "`cranny status` lists the conflict copies on this device", so the page and its notifications tell of them too.
CONTROL=1 has Ben work in his ordinary folder.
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
        put(ana, "story.odt", b"\0first draft")
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            if CONTROL:
                ben.do("follow", ben.folder)
            ben.disconnect()
            ((ben.folder if CONTROL else place) / "story.odt").write_bytes(b"\0ben's edit")
            put(ana, "story.odt", b"\0ana's edit")
            ana.do("sync")
            ben.reconnect()
            files = agree(ben, place, ana)
            expect(len(files) == 2, "setting up: there is no conflict")
            ben.do("sync")
            status = ben.do("status")[0]
            figure = f"the mount has {list(files)}, and `status` says {status['state']} with {len(status['conflicts'])} conflicts"
            expect(status["conflicts"], figure)
            return figure
