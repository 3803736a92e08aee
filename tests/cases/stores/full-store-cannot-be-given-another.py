"""A space whose only store is full is told to add another, and `store add` then never finishes.

The store is at its quota with live files, so `compact` has nothing to free, and no deletion can be saved either.
`sync` said "Make room on that store, or add another". The record of the new store must first go to the full one, so
`store add` exits 75 for ever, and so does `store remove`. Two full stores of three, or one of two, do the same.

Right: both commands say that the full store needs a little room, and with that it is removed and the file is saved.
CONTROL=1 leaves 200 kB of room from the start.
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
        unlimited = full.apply
        fill(full, 200_000 if CONTROL else 0)
        put(ana, "recording", os.urandom(1_000_000))
        status, _, hint = ana.attempt("sync", timeout=5)
        rig.expect(status == rig.NOT_FINISHED, "setting up: the store is not full")
        if not CONTROL:
            text = ana.attempt("store", "add", ana.folder, roomy.url, "--staleness", "0s", timeout=15)[2]
            for said in hint, text:
                rig.expect("quota" in said and "add another" not in said, f"the advice does not work: {said[-200:]}")
            full.apply = unlimited  # type: ignore[method-assign]
            fill(full, 200_000)
        added = ana.attempt("store", "add", ana.folder, roomy.url, "--staleness", "0s", timeout=25)[0]
        removed = ana.attempt("store", "remove", ana.folder, full.url, timeout=30)[0]
        saved = ana.attempt("sync", timeout=15)[0]
        figure = f"`store add` exits {added}, `store remove` {removed}, and `sync` {saved}"
        rig.expect(removed == saved == 0, figure)
        return figure
