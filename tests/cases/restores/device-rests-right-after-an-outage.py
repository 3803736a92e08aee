"""A device that nobody uses goes back to its long rests as soon as an outage ends, so that any further fault makes news late.

Right: for a minute after trouble it looks for news as often as one in use. A resting device sends about 5 requests in
30 s, and one in use about 30.
"""

import time

import rig
from world import World

ATTENTIVE_S, WINDOW_S = 70, 30


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 1)
        world.join(ana, "ben")
        ana.kill()
        time.sleep(ATTENTIVE_S + 10)

        def requests(since: float, are_answered: bool) -> int:
            return sum(it.who == "ben" and it.at > since and (it.status in (200, 404)) == are_answered for it in world.requests)

        failed = world.now()
        world.stores[0].fail("reset")
        rig.wait_until(lambda: requests(failed, False) >= 8, 120, "a poll that fails")
        healed = world.now()
        world.stores[0].heal()
        rig.wait_until(lambda: requests(healed, True) > 0, 60, "a poll that succeeds")
        time.sleep(10)
        began = world.now()
        time.sleep(WINDOW_S)
        figure = f"{requests(began, True)} requests in {WINDOW_S} s"
        rig.expect(requests(began, True) >= 14, figure)
        return figure
