"""As in erased-announcement-hides-a-moved-pickup, but under release 0.3.0, which leaves no waymark. The desk is then updated.

Right: from `cut off` on, the disk fetches nothing, and the verdict says that it may still open. CONTROL=1 erases nothing.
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
        status, lines, _ = desk.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off")
        loot = world.device("thief").crack(laptop.home)
        said = str(lines[-1]["spaces"][0]["exceptions"])
        is_told = ("earlier release" if CONTROL else "disk may still open") in said
        expect(status or is_told, f"`cut off` leaves out {said}, and the disk shows {loot['titles']} titles")
        expect(not loot["gains"] and not (CONTROL and loot["pickup_opened"]), f"after `cut off`, the disk gives {loot}")
        return f"the disk opens: {loot['pickup_opened']}; the verdict says that it may: {is_told}"
