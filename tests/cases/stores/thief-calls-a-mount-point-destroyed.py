"""A removed store keeps Ana's old keys, and its disk is not mounted. Her laptop's thief declares it destroyed, and Ben revokes the laptop.

Right: `done` waits and says why, until Ben declares that himself.
"""

from folders import found, join, put, settle
from rig import bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        old, new, ana = world.stores[1], world.stores[3], found(world, "ana", world.stores[:3])
        put(ana, "story", b"words")
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        ben.do("store", "add", ben.folder, new.url, "--staleness", "0s")
        ben.do("store", "remove", ben.folder, old.url)
        old.heal({})
        ana.do("store", "destroyed", ana.folder, old.url)
        settle(ben)
        revoke = ("revoke", "ana", "--since", "1h")
        status, _, said = ben.attempt(*revoke, timeout=40)
        expect(status == 75 and "has called it destroyed" in " ".join(said.split()), f"`revoke` exits {status}: {said[-420:]}")
        ben.do("store", "destroyed", ben.folder, old.url, timeout=120)
        ben.do(*revoke, timeout=120)
        return "`done` waits for Ben's own word"
