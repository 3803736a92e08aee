"""One store of three that takes deletions and fails every get keeps a revocation from `cut off`.

The store answers puts and deletions at once, and each get with 500. The other two are sound, and 200 ms further away.
The cut-off counts the first two deletions that are acknowledged, and must read just those back, so it fails and starts
over for as long as that store is among the quickest.

Right: `cut off` comes within 30 s of reaching most home stores. CONTROL=1 has that store fail every request.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from spaces import states
from world import ABSENT, Connection, Store, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        settle(ana, join(world, ana, "laptop"))
        sick, serve = world.stores[0], Connection.serve
        apply = sick.apply
        sick.apply = lambda who, method, name, body: (500, ABSENT) if CONTROL or method == "GET" else apply(who, method, name, body)

        def further(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            serve(self, store, asked, method, name, body, 0 if store is sick else 0.2)

        Connection.serve = further
        _, lines, text = ana.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=40)
        rig.expect("cut-off" in states(lines), f"after 40 s it is still pending: {' '.join(text.split())[-250:]}")
        return "it is cut off"
