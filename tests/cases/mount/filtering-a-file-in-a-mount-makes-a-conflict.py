"""`grep -v WORD list > new; mv new list` in a mount leaves a conflict copy of a colleague's list.

The mount takes every `grep` for a search, and so takes the list for unseen.

Right: a filtered file is the list's next version. A search still does not count as seeing.
CONTROL=1 looks at each list first.
"""

import subprocess

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

FILTERS = {
    "dropped": "grep -v old $0 > $0.t; mv $0.t $0",
    "picked": "grep -E new $0 > ../$0; cp ../$0 $0",
    "sorted": "grep -v old $0 | sort > $0.t; mv $0.t $0",
}
SEARCHES = {
    "shown": "grep old $0; echo new > $0",
    "counted": "grep -vc old $0 > ../hits; echo new > $0",
    "tested": "grep old $0 > /dev/null; echo new > $0",
    "among": "grep old $0 /dev/null > ../hits; echo new > $0",
    "walked": "grep -r old . > ../hits; echo new > $0",
}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, ways = world.found("ana", 0), FILTERS | SEARCHES
        with mounted(world, ana) as (ben, place):
            for name in ways:
                put(ana, name, f"old {name}\nnew\n".encode())
            for device in ana, ben:
                device.do("sync")
            for name, script in ways.items():
                if CONTROL and name in FILTERS:
                    (place / name).read_bytes()
                subprocess.run(["sh", "-c", script, name], cwd=place, check=True, capture_output=True)
            files = agree(ben, place, ana)
            for name in ways:
                sides = [data for path, data in files.items() if path.startswith(name)]
                expect(b"new\n" in sides and len(sides) == 1 + (name in SEARCHES), f"{name} is left as {sides}")
            return f"{len(FILTERS)} filters make no conflict"
