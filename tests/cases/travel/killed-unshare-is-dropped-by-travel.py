"""`unshare` has said that it is pending, and is killed with `run` during the outage. `travel --offline` then drops the request.

Right: `travel` refuses, as it does when `unshare` has ended by itself.
CONTROL=1: `unshare` ends at its time limit.
"""

import rig
from folders import found, join, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ben = join(world, found(world, "ana", world.stores), "ben")
        put(ben, "report.txt", b"the harbour contract was rigged\n")
        ben.do("share", ben.folder / "report.txt")
        ben.start()
        rig.wait_until((ben.home / "socket").exists, 60, "setting up: `run` does not start")
        ben.do("sync")
        world.stores[0].fail("refuse")
        _, lines, _ = ben.attempt("unshare", ben.folder / "report.txt", timeout=20, on_line=None if CONTROL else lambda _: ben.kill())
        rig.expect(lines, "setting up: `unshare` says nothing")
        status, _, text = ben.attempt("travel", "--offline")
        rig.expect(status != 0 and "link" in text, f"`travel` exits {status}: {text[-200:]}")
        return "`travel` refuses"
