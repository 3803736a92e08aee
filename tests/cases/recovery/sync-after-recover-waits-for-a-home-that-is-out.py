"""The kit is used while one home store of three is out. Every `sync` on the new device then waits for that store, and exits 75.

Right: `sync` exits 0 once its files are saved, as on any device with one home out. CONTROL=1 has every home up.
"""

from copies import try_kit
from folders import found, put, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.do("sync")
        if not CONTROL:
            world.stores[2].fail("reset")
        expect(try_kit(world, "spare", 90)[0] == 0, "setting up: the kit fails")
        spare = world.devices["spare"]
        spare.do("devices", "--checked")
        for number in range(2):
            put(spare, f"story{number}.txt", b"the story")
            spare.do("sync")
        world.stores[2].heal()
        spare.do("sync")
        ana.do("sync")
        expect(len(tree(ana)) == 2, f"Ana has {sorted(tree(ana))}")
        return "`sync` exits 0, and the files arrive"
