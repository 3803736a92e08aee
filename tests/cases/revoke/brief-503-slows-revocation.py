"""After 8 s of 503s, which ended 35 s before, a revocation in an empty space takes over a minute, and not 4 s.

Five devices run. Every store answers 503 for 8 s, and is healthy from then on. The devices take that for a rate
limit, and hold the long epoch lease in each new epoch. "If every store and the device itself were up for the
last 30 s", no revocation is to be pending. Exits 0 if `done` comes within 30 s. CONTROL=1: there is no outage.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        desk = machine(world, "desk", "desk", "ana")
        others = [machine(world, f"laptop{n}", f"laptop{n}", f"member{n}") for n in range(4)]
        create(desk, "news")
        desk.start()
        for other in others:
            let_in(desk, other, "news")
            other.start()
        time.sleep(2)
        (others[1].root / "news/before.txt").write_text("before")
        time.sleep(2)
        for store in world.stores * (not CONTROL):
            store.fail("refuse")
        (others[1].root / "news/during.txt").write_text("during")
        time.sleep(8)
        for store in world.stores:
            store.heal()
        time.sleep(35)

        began = world.now()
        desk.do("revoke", "laptop0", "--since", "now", timeout=150)
        figure = f"`done` took {world.now() - began:.0f} s"
        rig.expect(world.now() - began < 30, figure)
        return figure


rig.bar(check)
