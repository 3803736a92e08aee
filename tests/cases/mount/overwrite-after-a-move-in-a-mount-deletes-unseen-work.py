"""In a paused mount, a colleague's unseen version is moved aside for a new file. It is then overwritten there, before anything is saved.

Right: her version is kept. CONTROL=1 saves the move first.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

WAYS = {"moved": "true", "grown": "echo more >> $0-aside"}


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
            rig.wait_until(lambda: all((place / it).stat().st_size == 6 + len(it) for it in WAYS), 60, "setting up: her versions")
            ben.do("pause")
            for name, edit in WAYS.items():
                subprocess.run(["sh", "-ec", f"mv $0 $0-aside; echo his > $0; {edit}", name], cwd=place, check=True)
            time.sleep(2)
            for words in [("resume",), ("sync",)] if CONTROL else [("status",), ("deletions", str(place))]:
                ben.attempt(*words)
            for name in WAYS:
                subprocess.run(["sh", "-ec", "echo other > $0-aside", name], cwd=place, check=True)
            ben.attempt("resume")
            files = agree(ben, place, ana)
            wrong = [name for name in WAYS if sum(b"\0hers " + name.encode() in (it or b"") for it in files.values()) != 1]
            expect(not wrong, f"Ana's versions of {wrong} are lost or doubled: {files}")
            return "her versions are kept"
