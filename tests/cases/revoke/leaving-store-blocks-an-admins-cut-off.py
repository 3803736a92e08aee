"""An admin's laptop cannot be cut off once the store that `store remove` is leaving has gone out.

The move onto the other store is slow, and the laptop runs for half a minute of it. Then it is lost, and the old store goes out.
A writer's laptop has left that store by then, and is cut off at once.

Right: `cut off` comes within 30 s of reaching most home stores, and the only one is up. CONTROL=1 leaves the old store up.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        save_photos(ana, 2)
        laptop = join(world, ana, "laptop", ["--admin"])
        settle(ana, laptop)
        put_off = {min(blobs(stays))}
        stays.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        ana.start()
        laptop.start()
        ana.attempt("store", "remove", ana.folder, leaves.url, timeout=40)
        homes = [line["url"] for line in ana.do("store", "list") if line["role"] == "home"]
        expect(homes == [stays.url], f"setting up: the homes are {homes}")
        laptop.kill()
        if not CONTROL:
            leaves.fail("reset")
        put_off.clear()
        state = ana.attempt("revoke", laptop.name, "--since", "now", "--until", "cut-off", timeout=45)[1][-1].get("state")
        figure = f"`revoke` ends at {state}"
        expect(state in ("cut-off", "done"), figure)
        return figure
