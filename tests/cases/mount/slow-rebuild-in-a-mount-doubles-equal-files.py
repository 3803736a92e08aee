"""A colleague has rebuilt a file. A program in a mount removes it unseen, and after a `sync` builds the very same bytes.

Right: there is one file. CONTROL=1 reads her version first.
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
            put(ana, "chart.png", b"\0first")
            agree(ben, place, ana)
            put(ana, "chart.png", b"\0rebuilt")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: (place / "chart.png").stat().st_size == 8, 60, "setting up: her version")
            if CONTROL:
                agree(ben, place, ana)
            (place / "chart.png").unlink()
            ben.do("sync")
            (place / "chart.png").write_bytes(b"\0rebuilt")
            files = agree(ben, place, ana)
            expect(files == {"chart.png": b"\0rebuilt"}, f"everyone has {files}")
            return "equal bytes make no conflict"
