"""A sole store answers every third request with 503 for 12 s. Once it is well again, `done` takes over 30 s, and not 5 s.

The devices take the spell for a rate limit and raise the epoch's slow flag. Nothing lowers it, so the next revocation waits out
the long lease, however much later it comes.
Right: with the store and every device up, `done` comes within 30 s.
CONTROL=1 refuses nothing.
"""

import itertools
import time

import rig
from spaces import create, let_in, machine
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = machine(world, "desk", "desk", "ana")
        others = [machine(world, f"laptop{n}", f"laptop{n}", f"member{n}") for n in range(3)]
        create(desk, "news")
        desk.start()
        for other in others:
            let_in(desk, other, "news")
            other.start()
        store, turns, is_flaky = world.stores[0], itertools.cycle([None, None, "refuse"]), not rig.CONTROL

        def take_turn(*_: object) -> int:
            store.fault = next(turns) if is_flaky else None
            return 0

        store.retry_after = take_turn
        for number in range(12):
            for other in others:
                (other.root / f"news/{other.name}-{number}.txt").write_text("a line")
            time.sleep(1)
        is_flaky = False
        time.sleep(8)

        began = world.now()
        desk.do("revoke", "laptop0", "--since", "now", timeout=30)
        return f"`done` took {world.now() - began:.0f} s"
