"""Ana removes one of two stores while the other is out. That one comes back without its disk, so the removal waits. Cy saves a file and evicts it.

Right: the file is there once the disk is back, for the leaving store was sound throughout. With CONTROL=1 the disk is back at once.
"""

import os

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        (leaving, staying), ana = world.stores, found(world, "ana", world.stores)
        cy = join(world, ana, "cy")
        put(ana, "old", os.urandom(100_000))
        settle(ana, cy)
        disk = staying.disk()
        staying.fail("reset")
        assert ana.attempt("store", "remove", ana.folder, leaving.url, timeout=20)[0] == 75
        staying.heal(None if CONTROL else {})
        ana.attempt("sync", timeout=45)
        put(cy, "report", report := os.urandom(100_000))
        saved = cy.attempt("sync")[0]
        cy.attempt("evict", cy.folder)
        staying.heal(None if CONTROL else disk)
        for device in (ana, cy, ana):
            device.attempt("sync", timeout=120)
        expect(
            tree(ana).get("report") == report,
            f"Cy's `sync` exits {saved}, and `check` {ana.attempt('check', ana.folder)[0]}: the file is lost",
        )
        return "the file is kept"
