"""A laptop is revoked, and its link's store refuses to delete the link. Once the move is over, that store is wiped.

Right: the revocation names that store, and `store restored` lets it reach `done`. CONTROL=1 wipes it before the revocation.
"""

from folders import found, join, opened, put, settle
from rig import CONTROL, after, bar, expect, wait_until
from world import ABSENT, World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        put(laptop, "plan", b"a source")
        link = laptop.do("share", laptop.folder / "plan")[0]["link"]
        settle(laptop, ana)
        expect(opened(world, link) == b"a source", "setting up: the link does not open")
        read = next(it for it in reversed(world.requests) if it.who == "outsider" and it.status == 200)
        wiped = world.stores[read.store]
        apply = wiped.apply
        if not CONTROL:
            wiped.apply = lambda who, method, name, body: (
                (500, ABSENT) if (method, name) == ("DELETE", read.name) else apply(who, method, name, body)
            )
        else:
            wiped.heal({})
        ana.start()
        ana.do("revoke", "laptop", "--since", "now", "--until", "cut-off")

        def awaited() -> str:
            return str(ana.attempt("status")[1][0]["revocations"][0]["waiting_for"])

        if not CONTROL:
            wait_until(lambda: after(1) and "link" in awaited(), 120, "setting up: only the link is left")
            wiped.heal({})
            wiped.apply = apply
        ana.attempt("sync", timeout=15)
        wait_until(lambda: after(1) and f"store restored FOLDER {wiped.url}" in awaited(), 60, "the revocation names the wiped store")
        ana.do("store", "restored", ana.folder, wiped.url)
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        expect(opened(world, link) is None, "the link opens after `done`")
        return "the store is named, and the revocation ends"
