"""A person's two admin devices run `travel` at the same moment. Each counts on the other to let it back in.

Right: one of them at least stays. Afterwards either can leave, as long as the other stays.
CONTROL=1 starts the second only when the first has ended.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        for number in range(200):
            put(desk, f"{number}.txt", b"a story %d" % number)
        laptop = join(world, desk, "laptop", ["--mine"])
        settle(desk, laptop)
        if CONTROL:
            statuses = [device.attempt("travel")[0] for device in (desk, laptop)]
        else:
            journeys = [(device, device.command("--timeout", "60s", "travel")) for device in (desk, laptop)]
            statuses = [device.finish(process)[0] for device, process in journeys]
        rig.expect(statuses != [0, 0], "both have left, and only the kit opens the space")
        if 0 not in statuses:
            laptop.do("travel")
        return f"they exit {statuses}"
