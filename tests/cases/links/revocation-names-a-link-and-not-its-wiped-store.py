"""The store that holds a laptop's link is wiped, and the laptop is revoked. The link cannot end until an admin says that the store was wiped.

Right: the revocation names that store, and `store restored` lets it reach `done`. CONTROL=1 wipes a store that the link does not use.
"""

from folders import found, join, opened, put, settle
from rig import CONTROL, after, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        put(laptop, "plan", b"a source")
        link = laptop.do("share", laptop.folder / "plan")[0]["link"]
        settle(laptop, ana)
        expect(opened(world, link) == b"a source", "setting up: the link does not open")
        used = {it.store for it in list(world.requests) if it.who == "outsider"}
        wiped = next(store for store in world.stores if (store.index in used) != CONTROL)
        wiped.heal({})
        ana.start()
        ana.do("revoke", "laptop", "--since", "now", "--until", "cut-off")

        def awaited() -> str:
            return str(ana.attempt("status")[1][0]["revocations"][0]["waiting_for"])

        wait_until(lambda: after(1) and f"store restored FOLDER {wiped.url}" in awaited(), 120, "the revocation names the wiped store")
        ana.do("store", "restored", ana.folder, wiped.url)
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        expect(opened(world, link) is None, "the link opens after `done`")
        return "the store is named, and the revocation ends"
