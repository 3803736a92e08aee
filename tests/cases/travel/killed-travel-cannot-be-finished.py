"""A `travel` that is killed just after it has emptied the folder can never be finished, and the keys stay.

It removes the `.cranny` marker and flushes the disk before it notes that the device is leaving. Killed in between, the
device takes the missing marker for an unmounted drive. Each further `travel` exits 1 with "check that its drive is
mounted", also with the `--offline` that it suggests, and the disk still opens the space.
Exits 0 if `travel` finishes when it is run again. CONTROL=1 kills nothing.
"""

import rig
from folders import join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        for number in range(1 if CONTROL else 5):
            ben = join(world, ana, f"ben{number}")
            ben.do("sync")
            process = ben.command("travel")
            while process.poll() is None and not CONTROL:
                if not (ben.folder / ".cranny").exists():
                    process.kill()
            ben.finish(process)
            status, _, text = ben.attempt("travel")
            if status != 0:
                offline = ben.attempt("travel", "--offline")[0]
                listed = ben.attempt("ls", ben.folder)[1]
                rig.expect(False, f"travel exits {status}: {text[:110]}\nwith --offline it exits {offline}; ls still gives {listed}")
        return "every journey was finished"


rig.bar(check)
