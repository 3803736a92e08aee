"""Whoever has looked at a colleague's new version may save over it, whichever programs read and write. Whoever has not, keeps both."""

import os
import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect
from world import World

HERS = b"\0Ana's second\n"

# Each is run by one shell, after Ana's version has come.
REPLACING = {
    "filtered": "sed s/Ana/Ben/ $0 > $0.t; mv $0.t $0",
    "edited": "sed -i s/Ana/Ben/ $0",
    "looked-at": "cat $0; echo Ben > $0",
    "copied-out": "cp $0 ../$0; echo Ben > ../$0; cp ../$0 $0",
    "appended": "echo Ben >> $0",
    "set-aside": "mv $0 old; echo Ben > $0",
    "patched": "python3 -c \"f = open('$0', 'r+b'); f.read(); f.seek(0); f.write(b'Ben')\"",
}
SPARING = {
    "searched": "grep -c harbour $0; echo Ben > $0",
    "blind": "python3 -c \"open('$0', 'r+b').write(b'Ben')\"",
    "grown": "echo more >> $0; echo Ben > $0",
    "renamed": "mv $0 $0-2; echo Ben > $0-2",
    "backed-up": "mv $0 $0-2; mv $0-2 $0-2~; echo Ben > $0-2; rm $0-2~",
    "swapped": "mv $0 $0-2; echo Ben > $0.t; mv $0.t $0-2",
}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, ways = world.found("ana", 0), REPLACING | SPARING
        with mounted(world, ana) as (ben, place):
            for name in ways:
                put(ana, name, b"\0first " + name.encode())
            agree(ben, place, ana)
            for name in ways:
                put(ana, name, HERS + name.encode())
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            ben.do("pause")
            for name, script in ways.items():
                subprocess.run(["sh", "-c", script, name], cwd=place, check=True, capture_output=True)
            ben.do("resume")
            files = agree(ben, place, ana)
            for name in ways:
                sides = [data or b"" for path, data in files.items() if path.startswith(name)]
                expect(any(b"Ben" in side for side in sides), f"{name}: Ben's edit is gone")
                expect(len(sides) == 1 + (name in SPARING), f"{name} is left as {sides}")
                expect(name in REPLACING or HERS + name.encode() in sides, f"{name}: Ana's version is gone")
            return f"{len(os.listdir(place))} files are left"
