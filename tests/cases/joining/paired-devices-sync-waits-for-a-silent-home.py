"""One of three homes is silent. Every `sync` of a device that has been paired takes 20 s, where any other's takes under a second.

Right: a majority of the homes is enough for the paired devices' letters. CONTROL=1 lets the laptop in by an invite.
"""

import rig
from folders import settle
from rig import CONTROL
from spaces import create, let_in, machine, pair
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk, laptop = (machine(world, name, name, "ana") for name in ("desk", "laptop"))
        create(desk, "work")
        if CONTROL:
            let_in(desk, laptop, "work", "--mine")
        else:
            pair(desk, laptop)
        settle(desk, laptop)
        world.stores[1].fail("silent")
        times = []
        for _ in range(2):
            began = world.now()
            laptop.finish(laptop.command("sync"))
            times.append(round(world.now() - began, 1))
        rig.expect(min(times) < 15, f"two syncs take {times} s")
        return f"two syncs take {times} s"
