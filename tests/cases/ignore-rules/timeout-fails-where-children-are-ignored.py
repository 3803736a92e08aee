"""Every command with `--timeout` exits 1 if it inherits an ignored SIGCHLD, as a script does that such a supervisor has started.

Right: 0 for a command that has finished, and 75 for one that has not. CONTROL=1 leaves the signal as it is.
"""

import rig
from folders import found, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        start = ["env", *([] if CONTROL else ["--ignore-signal=CHLD"]), rig.program("cranny"), "--home", str(ana.home)]
        put(ana, "story.txt", b"a draft")
        finished, _, text = ana.finish(ana.spawn([*start, "--timeout", "60s", "sync"]))
        world.stores[0].fail("refuse")
        unfinished = ana.finish(ana.spawn([*start, "--timeout", "3s", "sync"]))[0]
        figure = f"`sync` exits {finished}, and {unfinished} in an outage: {text[-60:]!r}"
        rig.expect((finished, unfinished) == (0, rig.NOT_FINISHED), figure)
        return figure
