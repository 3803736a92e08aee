"""Ana removes a store, wipes it and runs `store destroyed`, as the documents say. Its server goes on answering. Later her laptop is lost, and Ben revokes it.

Right: nothing waits for a store that is declared destroyed (ST8), so `done` comes. CONTROL=1 switches the server off.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        old, new, ana = world.stores[1], world.stores[3], found(world, "ana", world.stores[:3])
        put(ana, "story", b"words")
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        old.heal({})
        ana.do("store", "destroyed", ana.folder, old.url)
        settle(ben, ana)
        if CONTROL:
            old.fail("reset")
        status, _, said = ben.attempt("revoke", "ana", "--since", "now", timeout=60)
        roles = [line["role"] for line in ben.do("store", "list") if line["url"] == old.url]
        expect(not status, f"`store list` says {roles}, and `revoke` exits {status}: {said[-420:]}")
        return "`done` comes"
