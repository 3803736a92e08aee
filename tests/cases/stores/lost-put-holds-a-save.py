"""After an outage of three seconds, a file of under 1 MB stays unsaved for 50 s more, on healthy stores.

Ben saves a file of 900 kB. Just as it goes up, the way to the stores falls silent for three seconds, so its puts are
never answered. Every later request is answered at once, but nothing sends those puts again until they time out, and
that takes 20 s and a second for each 16 kB of the first 512.

Right: 30 s after the stores are back in reach, the file is saved.
CONTROL=1: the outage comes just before the file is written.
"""

import contextlib
import os
import time

import rig
from folders import put
from rig import CONTROL
from world import Connection, World

SIZE, OUTAGE_S = 900_000, 3


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        put(ben, "notes", b"first\n")
        ben.do("sync")
        arrive, fell_silent = Connection.arrive, list[float]()

        def watched(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
            if len(body) >= SIZE and not fell_silent:
                ben.disconnect("silent")
                fell_silent.append(world.now())
            arrive(self, method, target, headers, body)

        if CONTROL:
            ben.disconnect("silent")
        else:
            Connection.arrive = watched
            put(ben, "report", os.urandom(SIZE))
            rig.wait_until(lambda: fell_silent, 30, "setting up: the file is not put")
        time.sleep(OUTAGE_S)
        ben.reconnect()
        back = world.now()
        if CONTROL:
            put(ben, "report", os.urandom(SIZE))

        def is_saved() -> bool:
            return any((it.get("dev"), it.get("event"), it.get("path")) == ("ben", "saved", "report") for it in world.events)

        with contextlib.suppress(rig.Short):
            rig.wait_until(is_saved, 90, "the save")
        figure = f"the file is {'saved' if is_saved() else 'still unsaved'} {world.now() - back:.0f} s after the outage"
        rig.expect(is_saved() and world.now() - back <= 30, figure)
        return figure
