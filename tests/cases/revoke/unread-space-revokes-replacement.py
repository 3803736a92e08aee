"""A revocation that waits for a space whose store is out takes the replacement, once that joins another space.

Ana's laptop is in one of her two spaces, and is lost while that space's store is down. `revoke laptop` is remembered.
She gives a new computer the same name, and lets it into the other space. Her next `sync` takes the name to mean the new
one, which did not exist when she asked, and revokes it for good. When the store is back, the lost laptop stays in.

Right: an offline request is pinned to what its user meant. CONTROL=1 has the store back before the new one joins.
"""

import time

import rig
from folders import found, settle
from rig import CONTROL
from spaces import let_in, machine
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores[:1])
        ana.do("create", ana.root / "archive", "--store", world.stores[1].url, "--staleness", "0s")
        lost = machine(world, "lost", "laptop", "ana")
        let_in(ana, lost, "archive")
        settle(ana, lost)
        world.stores[1].fail("reset")
        assert ana.attempt("revoke", "laptop", "--since", "now", timeout=5)[0] == rig.NOT_FINISHED
        time.sleep(2)
        if CONTROL:
            world.stores[1].heal()
            ana.do("sync")
        new = machine(world, "new", "laptop", "ana")
        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        new.attempt("join", invite, new.folder, timeout=20)
        ana.attempt("sync", timeout=10)
        world.stores[1].heal()
        ana.attempt("sync", timeout=30)
        time.sleep(5)
        exits = [device.attempt("sync", timeout=10)[0] for device in (lost, new)]
        figure = f"`sync` exits {exits[0]} on the lost laptop, and {exits[1]} on its replacement"
        rig.expect(exits == [rig.REVOKED, 0], figure)
        return figure
