"""A laptop's revocation is done. Later a home store is removed, and wiped while a writer has yet to sync. An admin who joins after that repeats
the old cut-off, finds the removed store empty, and waits for it, though no verdict does.

Right: the new admin's `sync` ends. CONTROL=1 leaves the store its disk.
"""

from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        old, new, ana = world.stores[0], world.stores[3], found(world, "ana", world.stores[:3])
        settle(ana, join(world, ana, "laptop"), join(world, ana, "away"))
        ana.do("revoke", "laptop", "--since", "now")
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        old.heal(None if CONTROL else {})
        ana.do("sync")
        status, _, said = join(world, ana, "ben", ["--admin"]).attempt("sync", timeout=90)
        expect(not status, f"the new admin's `sync` exits {status}: {said[:200]}")
        return "the new admin's `sync` ends"
