"""Ben pauses the space while `restore` fetches a film, and again while `evict` reads one back.

Right: "in a pause nothing is saved or fetched". CONTROL=1 pauses before each command.
"""

import os
import time

import rig
from folders import found, put
from rig import CONTROL, expect, wait_until
from world import World, thread


def fetched_in_pause(verb: str) -> int:
    with World(1) as world:
        ben = found(world, "ben", world.stores)
        put(ben, "film.mov", os.urandom(60_000_000))
        ben.do("sync")
        if verb == "restore":
            (ben.folder / "film.mov").unlink()
            ben.do("sync")
        ben.do("limit", ben.folder, "--down", "3MB")
        ben.start()
        time.sleep(2)

        def got() -> int:
            return sum(it.size for it in world.requests if it.method == "GET")

        before = got()
        if CONTROL:
            ben.do("pause")
        thread(ben.attempt, verb, ben.folder / "film.mov")
        wait_until(lambda: CONTROL or got() > before + 3e6, 30, "setting up: the download")
        ben.do("pause")
        time.sleep(1)
        before = got()
        time.sleep(15)
        return (got() - before) // 10**6


@rig.bar
def check() -> str:
    fetched = {verb: fetched_in_pause(verb) for verb in ("restore", "evict")}
    expect(max(fetched.values()) < 17, f"MB fetched in the pause: {fetched}")
    return f"MB fetched in the pause: {fetched}"
