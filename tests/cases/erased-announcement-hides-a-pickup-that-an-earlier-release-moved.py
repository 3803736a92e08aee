"""As in erased-announcement-hides-a-moved-pickup, but under release 0.3.0, which leaves no waymark. The desk is then updated.

Right: from `cut off` on, the disk opens nothing. CONTROL=1 erases nothing.
"""

from folders import found, join, put, settle
from releases import everyone_on
from rig import CONTROL, bar, expect, need
from spaces import erase_news
from world import World


@bar
def check() -> str:
    with World(3) as world:
        with everyone_on(need("cranny-0.3.0")):
            desk = found(world, "desk", world.stores)
            old, phone = join(world, desk, "old", ["--admin"]), join(world, desk, "phone")
            laptop = join(world, desk, "laptop")
            put(desk, "plan.txt", b"who told us")
            settle(desk, old, laptop, phone)
            desk.do("revoke", "old", "--since", "now", timeout=120)
            settle(desk, phone)
            before = [store.disk() for store in world.stores]
            # It moves its pickup, since that admin knew it.
            laptop.do("sync")
        if not CONTROL:
            erase_news(world, phone, before)
        status = desk.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off")[0]
        loot = world.device("thief").crack(laptop.home)
        expect(status or not loot["pickup_opened"], f"after `cut off`, the disk opens and shows {loot['titles']} titles")
        return "the disk opens nothing"
