"""Ben runs `rm -r site.git/*` in his mount. The repository's folder stays, so the deletions pass for Git's housekeeping.

Right: they are held, as in a folder, and `--undo` brings all back. CONTROL=1 removes the folder too.
"""

import subprocess

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, NOT_FINISHED, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "site.git/HEAD", b"ref: refs/heads/main\n")
        for number in range(40):
            put(ana, f"site.git/objects/{number:02x}/object", b"object %d" % number)
        with mounted(world, ana) as (ben, place):
            before = agree(ben, place, ana)
            ben.do("pause")
            subprocess.run(["sh", "-c", "rm -r site.git" if CONTROL else "rm -r site.git/*"], cwd=place, check=True)
            ben.do("resume")
            expect(ben.attempt("sync")[0] == NOT_FINISHED, "nothing is held")
            ben.do("deletions", ben.folder, "--undo")
            expect(agree(ben, place, ana) == before, "the repository is not as it was")
            return "they are held, and come back"
