"""Two admins run `travel` at the same moment, on a store that takes no put. Neither can tell the other, and only the kit opens the space.

Right: one of them at least stays, and `--force` lets the other go. CONTROL=1 leaves the store its room.
"""

from faults import fill
from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        desk = found(world, "desk", world.stores)
        for number in range(200):
            put(desk, f"{number}.txt", b"a story %d" % number)
        laptop = join(world, desk, "laptop", ["--mine"])
        settle(desk, laptop)
        if not CONTROL:
            fill(world.stores[0])
        journeys = [(device, device.command("--timeout", "60s", "travel")) for device in (desk, laptop)]
        statuses = [device.finish(process)[0] for device, process in journeys]
        expect(statuses != [0, 0], "both have left, and only the kit opens the space")
        if 0 not in statuses:
            laptop.do("travel", "--force")
        return f"they exit {statuses}"
