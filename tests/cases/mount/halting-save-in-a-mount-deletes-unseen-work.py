"""Saves that begin by removing the file or moving it away, and halt between their steps, keep a colleague's unseen version."""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect
from world import World

WAYS = {
    "rewritten": "rm $0; sleep 2; echo Ben > $0",
    "late": "mv $0 $0.bak; sleep 2; echo Ben > $0; rm $0.bak",
    "oddly-backed-up": "mv $0 $0.old; echo Ben > $0; sleep 4; rm $0.old",
}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in WAYS:
                put(ana, name, b"\0first " + name.encode())
            agree(ben, place, ana)
            for name in WAYS:
                put(ana, name, b"\0hers " + name.encode())
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            for name, script in WAYS.items():
                subprocess.run(["sh", "-ec", script, name], cwd=place, check=True)
            files = list(agree(ben, place, ana).values())
            lost = [name for name in WAYS if b"\0hers " + name.encode() not in files]
            expect(not lost, f"Ana's versions of {lost} are gone")
            expect(files.count(b"Ben\n") == len(WAYS) and len(files) == 2 * len(WAYS), f"{files} are left")
            return "both sides of each are kept"
