"""Ben reads a file in his mount. Ana saves a new version. A nightly `rsync -a` backs the mount up. Ben copies his edit of the old one in.

Right: both are kept, since backups count only for themselves. CONTROL=1 backs up with tar.
"""

import subprocess

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):

            def shell(line: str) -> None:
                subprocess.run(line, shell=True, cwd=place, check=True)

            put(ana, "budget.csv", b"first\n")
            agree(ben, place, ana)
            shell("cp budget.csv ../mine.csv; echo ben >> ../mine.csv")
            put(ana, "budget.csv", b"first\nana's row\n")
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: (place / "budget.csv").stat().st_size > 6, 60, "setting up: her version")
            # A mount knows a program only by its name.
            (world.root / "rsync").symlink_to(rig.need("bash"))
            shell("tar cf ../backup.tar ." if CONTROL else "../rsync -c 'read -r line < budget.csv'")
            shell("cp ../mine.csv budget.csv")
            for device in (ben, ana) * 2:
                device.do("sync")
            expect(any(b"ana's" in data for data in tree(ana).values()), f"her row is gone, with no conflict: {tree(ana)}")
            return "both are kept"
