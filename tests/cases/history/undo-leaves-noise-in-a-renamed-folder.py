"""`deletions --undo` leaves the noise that passed before the brake closed, if a colleague has renamed its folder since, and exits 0.

Something turns 30 of Ben's notes into noise. Fifteen are saved before the brake closes. Ana, who has not opened them, renames the
folder. Then Ben undoes the burst.

Right: "`--undo` also brings back what the same burst took before the brake closed", or it fails.
CONTROL=1 leaves the rename out.
"""

import os
import time

import rig
from folders import put, settle, tree
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        for number in range(30):
            put(ana, f"desk/{number}.txt", b"note %d\n" % number * 100)
        settle(ana, ben)
        for part in range(15), range(15, 30):
            for number in part:
                put(ben, f"desk/{number}.txt", os.urandom(900))
            ben.attempt("sync")
        expect(ben.do("deletions", ben.folder)[0]["holds"], "setting up: nothing is held")
        ana.do("sync")
        if not CONTROL:
            (ana.folder / "desk").rename(ana.folder / "filed")
        ana.do("sync")
        ben.attempt("sync")
        time.sleep(2)
        status = ben.attempt("deletions", ben.folder, "--undo")[0]
        ben.attempt("sync")
        ana.do("sync")
        noise = [path for path, data in tree(ana).items() if not data.startswith(b"note")]
        figure = f"`--undo` exits {status}, and {len(noise)} files are still noise for everyone"
        expect(status or not noise, figure)
        return figure
