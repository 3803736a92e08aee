"""In his mount, Ben makes a file and at once saves over it, keeping a backup. Later he moves the backup to its name again.

Right: that is the file's next version. CONTROL=1 syncs before the backup is made.
"""

import rig
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

NAMES = [f"table{number}.csv" for number in range(8)]


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in NAMES:
                (place / name).write_text("first")
                if CONTROL:
                    ben.do("sync")
                (place / name).rename(place / f"{name}~")
                (place / name).write_text("second")
            ben.do("sync")
            for name in NAMES:
                (place / f"{name}~").rename(place / name)
            files = agree(ben, place, ana)
            expect(files == dict.fromkeys(NAMES, b"first"), f"they have {files}")
            return "no conflict"
