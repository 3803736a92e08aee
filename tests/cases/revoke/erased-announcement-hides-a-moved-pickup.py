"""A laptop moves its pickup while the admin is off, and another device's thief erases the record of that.
The laptop is then lost and revoked, and a copy of its disk still opens.

Right: from `cut off` on, the disk opens nothing. CONTROL=1 erases nothing.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import erase_news
from world import World


@bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        old = join(world, desk, "old", ["--admin"])
        laptop, phone = (join(world, desk, name) for name in ("laptop", "phone"))
        put(desk, "plan.txt", b"who told us")
        settle(desk, old, laptop, phone)
        # Each device moves its pickup at its next sync, since that admin knew it.
        desk.do("revoke", "old", "--since", "now", timeout=120)
        settle(desk, phone)
        before = [store.disk() for store in world.stores]
        laptop.do("sync")
        if not CONTROL:
            erase_news(world, phone, before)
        desk.do("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=120)
        loot = world.device("thief").crack(laptop.home)
        expect(not loot["pickup_opened"], f"after `cut off`, the disk opens and shows {loot['titles']} titles")
        return "the disk opens nothing"
