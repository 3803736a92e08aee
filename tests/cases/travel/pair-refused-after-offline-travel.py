"""The documented way back after `travel --offline` is refused for good.

docs/guide/devices.md: after `travel --offline`, "revoke the device from another", and "to come back, run `cranny
pair` on a device that stayed behind". `pair` then fails with "that device was revoked from ...", however
often it is tried. The same follows `forget` on a revoked device. Exits 0 if the laptop can be paired again.
CONTROL=1: the laptop is revoked without having travelled, and keeps its revoked space.
"""

import time

import rig
from rig import CONTROL
from spaces import create, machine, pair, roster
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        pair(desk, laptop)
        laptop.do("sync")
        if not CONTROL:
            laptop.do("travel", "--offline")
        desk.do("revoke", "laptop", "--since", "now")
        laptop.attempt("sync")
        try:
            pair(desk, laptop)
        finally:
            time.sleep(1)
            print([event["text"] for event in world.events if event.get("verb") == "pair" and event["exit"]])
        return f"paired again: {roster(desk, 'news')}"


rig.bar(check)
