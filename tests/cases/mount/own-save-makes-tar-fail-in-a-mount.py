"""Ben writes three files in his mount, and then archives their folder to a slow place. Nobody changes anything meanwhile.

Right: tar exits 0. CONTROL=1 runs `cranny sync` first.
"""

import subprocess
import time

import rig
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            subprocess.run("mkdir d; for i in 1 2 3; do head -c 300000 /dev/urandom > d/$i; done", shell=True, cwd=place, check=True)
            if CONTROL:
                ben.do("sync")
                time.sleep(2)
            line = "set -o pipefail; tar cf - d | (sleep 8; cat > /dev/null)"
            done = subprocess.run(["bash", "-c", line], cwd=place, capture_output=True, text=True)
            expect(done.returncode == 0, f"tar exits {done.returncode}: {done.stderr.strip()}")
            return "tar succeeds"
