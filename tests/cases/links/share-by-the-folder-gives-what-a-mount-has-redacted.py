"""`share` of a file by its path in the folder, which is what the page sends, gives the version before an unsaved edit in the mount.

Ben's mount is sending a film on a slow link. He blacks a name out of `report.pdf`, which queues behind that, and shares the report.

Right: "`share` saves the file first. It refuses if it cannot". No outsider gets the name.
CONTROL=1 names the file by its path in the mount.
"""

import os
import time

import rig
from folders import opened
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (place / "report.pdf").write_bytes(b"%PDF Ms Rao" + os.urandom(3_000_000))
            ben.do("sync")
            ben.do("limit", ben.folder, "--up", "1MB")
            (place / "film.mov").write_bytes(os.urandom(30_000_000))
            time.sleep(2)
            (place / "report.pdf").write_bytes(b"%PDF XXXXXX" + os.urandom(2_000_000))
            time.sleep(3)
            status, lines, _ = ben.attempt("share", (place if CONTROL else ben.folder) / "report.pdf", timeout=120)
            got = None if status else opened(world, lines[0]["link"])
            expect(b"Ms Rao" not in (got or b""), "`share` exits 0, and its link has the name that was taken out")
            return f"`share` exits {status}, and no link has the name"
