"""A space whose only store is full is told to add another, and `store add` then never finishes.

The store is at its quota with live files, so `compact` has nothing to free, and no deletion can be saved either.
`sync` says "Make room on that store, or add another". The record of the new store must first go to the full one, so
`store add` exits 75 for ever, and so does `store remove`. Two full stores of three, or one of two, do the same.

Right: what the hint advises gets the queued file saved, or the hint does not advise it. CONTROL=1 leaves 200 kB of room.
"""

import os

import rig
from faults import fill
from folders import found, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        full, roomy = world.stores
        ana = found(world, "ana", [full])
        put(ana, "interview", os.urandom(1_000_000))
        ana.do("sync")
        fill(full, 200_000 if CONTROL else 0)
        put(ana, "recording", os.urandom(1_000_000))
        status, _, hint = ana.attempt("sync", timeout=5)
        rig.expect(status == rig.NOT_FINISHED, "setting up: the store is not full")
        if "add another" not in hint:
            return "the hint does not advise another store"
        added = ana.attempt("store", "add", ana.folder, roomy.url, "--staleness", "0s", timeout=25)[0]
        removed = ana.attempt("store", "remove", ana.folder, full.url, timeout=30)[0]
        saved = ana.attempt("sync", timeout=15)[0]
        figure = f"`store add` exits {added}, `store remove` {removed}, and `sync` {saved}"
        rig.expect(saved == 0, figure)
        return figure
