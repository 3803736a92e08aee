"""On a device that was demoted while it was off, `store credential` reports success and changes nothing.

The command checks the role before it has caught up. It then learns of the demotion, has nothing to do, and exits 0 with
"Devices stop using the old credential as they sync. Then remove the token". Its user does so, and the admin's device is
locked out of the store. `store add` and `store destroyed` report success in the same way.
Exits 0 if the command fails, or the other device has the new credential. CONTROL=1 has the demoted device sync first.
"""

import rig
from faults import check_tokens
from folders import found, join
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        tokens = check_tokens(world)["s0"]
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", invite=["--admin"])
        ben.do("sync")
        ana.do("role", ana.folder, "ben", "writer")
        if CONTROL:
            ben.do("sync")
        tokens.add("second-token")
        ben.env["CRANNY_STORE_TOKEN"] = "second-token"
        status, lines, text = ben.attempt("store", "credential", ben.folder, world.stores[0].url)
        if status != 0:
            return f"store credential exits {status}: {text}"
        ana.do("sync")
        tokens.remove(rig.TOKEN)
        synced, _, text = ana.attempt("sync", timeout=15)
        figure = f"store credential exits 0 with {lines[-1]}; the admin's next sync exits {synced}: {text[:110]}"
        rig.expect(synced == 0, figure)
        return figure


rig.bar(check)
