"""A script in a mount saves files by way of one backup, `old`, and pauses at each step. A colleague's versions are unseen.

Right: each file has its last save, each unseen version is kept once, and nothing else is left. CONTROL=1 reads her versions first.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart, shown
from rig import CONTROL, expect
from world import World

NAMES = "twice", "killed", "late", "ignored", "unread"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in NAMES[:-1]:
                put(ana, name, b"\0first " + name.encode())
            agree(ben, place, ana)
            for name in NAMES:
                put(ana, name, b"\0hers " + name.encode())
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            if CONTROL:
                shown(place)

            def shell(line: str) -> None:
                subprocess.run(["sh", "-ec", line], cwd=place, check=True)

            for text in "draft", "his twice":
                shell(rf"mv twice old; printf '\0{text}' > twice")
                ben.do("sync")
                shell("rm old")
            shell(r"mv killed old; printf '\0his killed' > killed")
            ben.do("sync")
            restart(ben, place)
            shell("rm old")
            for name, backup in ("late", "old"), ("ignored", "ignored~"), ("unread", "old"):
                shell(f"mv {name} {backup}")
                ben.do("sync")
                shell(rf"printf '\0his {name}' > {name}")
                for device in ben, ana:
                    device.do("sync")
                expect(CONTROL or b"\0hers " + name.encode() in shown(ana.folder).values(), f"Ana's {name} is only in Ben's backup")
                shell(f"rm {backup}")
            files = agree(ben, place, ana)
            meant = [f"\0{who} {name}".encode() for who in (["his"] if CONTROL else ["his", "hers"]) for name in NAMES]
            expect(sorted(it or b"" for it in files.values()) == sorted(meant) and "old" not in " ".join(files), f"everyone has {files}")
            return "both sides of each are kept"
