"""A writer shares a file of over 1 MiB. The admin's next `sync` then never ends, and nor does its `travel`.

Nothing fails and nothing is out. The wait ends only if something else changes in the space.

Right: both commands end. CONTROL=1 shares files of just under 1 MiB.
"""

import os

import rig
from folders import found, join, put, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = found(world, "desk", world.stores)
        laptop, second = join(world, desk, "laptop"), join(world, desk, "second", ["--admin"])
        for verb in "sync", "travel":
            put(desk, f"{verb}.jpg", os.urandom(1_000_000 if CONTROL else 1_100_000))
            settle(desk, laptop, second)
            laptop.do("share", laptop.folder / f"{verb}.jpg")
            status, _, text = desk.attempt(verb, desk.folder, timeout=90)
            expect(status == 0, f"`{verb}` exits {status}: {text}")
        return "both end"
