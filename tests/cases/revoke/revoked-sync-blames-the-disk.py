"""A `sync` whose device is revoked as it catches up exits 1 with "The local disk failed", where 77 is promised.

The stores are slow for the laptop, and its sync has opened the space when the revocation comes. It then blames
the disk, and advises `forget --force`. Exits 0 if it ends with 77. CONTROL=1: it starts after the cut-off.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World, thread


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        let_in(desk, laptop, "news")
        for number in range(3000):
            (desk.root / f"news/{number}.txt").write_text(str(number))
        desk.do("sync")
        world.bytes_per_s["laptop"] = 20_000
        revoke = "revoke", "laptop", "--since", "now", "--until", "cut-off"
        if CONTROL:
            desk.do(*revoke)
        results = []
        syncing = thread(lambda: results.append(laptop.attempt("sync")))
        time.sleep(1)
        if not CONTROL:
            desk.do(*revoke)
        syncing.join(90)
        figure = f"the sync exits {results[0][0]}: {results[0][2]}"
        rig.expect(results[0][0] == 77, figure)
        return figure


rig.bar(check)
