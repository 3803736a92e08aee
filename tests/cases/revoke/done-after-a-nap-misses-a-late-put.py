"""Cai saves a file, the network holds up its third copy, and she goes off. Ana revokes a laptop. Her lid closes for 35 s when the full look has
ended, and only the question for her grants is still open. The copy lands as she falls asleep. She wakes, dates the look from then, and says `done`.

Right: a look that is over 30 s old is made again, so after `done` the live keys open nothing. With CONTROL=1 no copy lands.
"""

import time
from collections.abc import Callable
from functools import partial

from copies import blobs
from folders import found, join, settle
from late_puts import hold_last_copy
from rig import CONTROL, bar, expect, wait_until
from world import Connection, Device, Store, World, thread

GRANT_BYTES, NAP = range(1400, 2200), 35


@bar
def check() -> str:
    with World(3) as world:
        ana, thief, keys = found(world, "ana", world.stores), Device(world, "thief"), world.root / "keys"
        cai, laptop = join(world, ana, "cai"), join(world, ana, "laptop", [], ["--names-only"])
        settle(ana, cai)
        land = hold_last_copy(cai, world.stores[2])
        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        [blob], grants, waiting, serve = blobs(world.stores[0]), set[str](), list[Callable[[], None]](), Connection.serve

        def watch(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            is_moved = world.stores[0].states[blob][-1].value is None
            if method == "PUT" and len(body) in GRANT_BYTES and not is_moved:
                grants.add(name)
            if method == "GET" and name in grants and is_moved:
                return waiting.append(partial(serve, self, on, asked, method, name, body, delay))
            serve(self, on, asked, method, name, body, delay)

        Connection.serve = watch
        revoking = thread(ana.revoke, laptop, 120)
        wait_until(lambda: waiting or not revoking.is_alive(), 60, "setting up: the move does not end")
        time.sleep(3)  # the look beside that question ends
        if ("laptop", "done") in world.claims:
            return "`done` does not wait for that question"
        ana.freeze()
        if not CONTROL:
            land()
        time.sleep(NAP)
        Connection.serve = serve
        world.in_loop(lambda: [answer() for answer in waiting])
        ana.thaw()
        revoking.join()
        haul, is_done = thief.crack(laptop.home, "--keys", keys), ("laptop", "done") in world.claims
        figure = f"`done` is {'said' if is_done else 'not said'}, and the live keys then open {haul['documents']} documents"
        expect(not is_done or not haul["gains"], figure)
        return figure
