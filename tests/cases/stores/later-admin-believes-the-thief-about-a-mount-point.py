"""A removed store keeps Ana's old keys, and its disk is not mounted. Her laptop's thief declares it destroyed. Ben then lets Cy in, who revokes the laptop.

Right: `done` waits until Cy has declared it himself. With CONTROL=1 the store is sound, and nobody declares it.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        old, new, ben = world.stores[1], world.stores[3], found(world, "ben", world.stores[:3])
        put(ben, "story", b"words")
        ana = join(world, ben, "ana", ["--admin"])
        settle(ben, ana)
        ben.do("store", "add", ben.folder, new.url, "--staleness", "0s")
        ben.do("store", "remove", ben.folder, old.url)
        if not CONTROL:
            old.heal({})
            ana.do("store", "destroyed", ana.folder, old.url)
        settle(ben)
        cy = join(world, ben, "cy", ["--admin"])
        settle(ben, cy)
        revoke = ("revoke", "ana", "--since", "1h")
        if not CONTROL:
            status, _, said = cy.attempt(*revoke, timeout=45)
            expect(status == 75 and "cranny store destroyed" in " ".join(said.split()), f"`revoke` exits {status}: {said[-420:]}")
            cy.do("store", "destroyed", cy.folder, old.url, timeout=120)
        cy.do(*revoke, timeout=120)
        return "`done` waits for Cy's own word"
