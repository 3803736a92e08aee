"""A slow `rm -r` in a mount takes `.git` first, which passes for housekeeping and is saved. The rest of the project is held.

Right: `deletions --undo` brings all of it back. CONTROL=1 removes it all at once.
"""

import subprocess

import rig
from folders import put
from mounts import agree, mounted, need_fuse, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            objects = [f"project/.git/objects/00/{number:038x}" for number in range(30)]
            for path in [*objects, "project/.git/HEAD", *(f"project/page-{number}.txt" for number in range(30))]:
                put(ana, path, path.encode())
            whole = agree(ben, place, ana)
            if not CONTROL:
                for script in "rm -r .git/objects", "rm .git/HEAD", "rmdir .git":
                    subprocess.run(["sh", "-ec", script], cwd=place / "project", check=True)
                    ben.do("sync")
            subprocess.run(["rm", "-r", place / "project"], check=True)
            ben.attempt("sync")
            ben.do("deletions", ben.folder, "--undo")
            lost = whole.keys() - shown(place).keys()
            expect(not lost, f"`--undo` exits 0, and {len(lost)} files and folders are gone")
            ben.do("sync")
            ana.attempt("sync")
            expect(agree(ben, place, ana) == whole, "the project is not as it was")
            return "the project is whole"
