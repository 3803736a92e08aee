"""With one device on a slow link, a revocation makes the admin send requests flat out for 30 s.

The slow device takes the long epoch lease, as documented, so the drain has to wait 32 s. The admin does not
sleep through that: each look at the logs wakes the next. A revocation of an empty space that takes about 700
requests then takes well over 100,000, which a hosted store bills or throttles. Exits 0 if it takes under
10,000. CONTROL=1: nobody's link is slow.
"""

import time

import rig
import world as harness
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    delays: dict[str, float] = {}
    arrive = harness.Connection.arrive
    harness.Connection.arrive = lambda self, *request: self.world.loop.call_later(delays.get(self.who, 0), arrive, self, *request)
    with World(3) as world:
        desk = machine(world, "desk", "desk", "ana")
        laptop, remote = machine(world, "laptop", "laptop", "ana"), machine(world, "remote", "remote", "ben")
        create(desk, "news")
        desk.start()
        let_in(desk, laptop, "news")
        let_in(desk, remote, "news")
        remote.start()
        time.sleep(2)
        delays["remote"] = 0 if CONTROL else 4.5
        (remote.root / "news/story.txt").write_text("a story")
        time.sleep(10 if CONTROL else 50)

        began = world.now()
        desk.do("revoke", "laptop", "--since", "now", timeout=120)
        sent = sum(request.who == "desk" and request.at > began for request in world.requests)
        figure = f"`done` took {world.now() - began:.0f} s, and the admin sent {sent} requests"
        rig.expect(sent < 10_000, figure)
        return figure


rig.bar(check)
