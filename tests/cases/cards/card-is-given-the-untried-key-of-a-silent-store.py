"""One of three stores is out while a card is made, so nobody can tell whether its credential has begun to list.

Right: the card is not given that store until it has been tried, and a later `sync` sees to that. CONTROL=1 leaves the outage out.
"""

from folders import found
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        store, ana, holder = world.stores[2], found(world, "ana", world.stores), Device(world, "holder")
        ana.do("sync")
        if not CONTROL:
            store.fail("reset")
        card = next(line["card"] for line in ana.do("card", "new") if "card" in line)
        store.heal()

        def reaches_it() -> bool:
            holder.do("card", "check", card)
            return any((it.who, it.store) == ("holder", store.index) for it in world.requests)

        expect(CONTROL or not reaches_it(), "the card holds a credential that was not tried")
        ana.do("sync")
        expect(reaches_it(), "the card is never told of that store")
        return "the card learns of the store once that has been tried"
