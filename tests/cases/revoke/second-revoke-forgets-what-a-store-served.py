"""The network holds up one copy of a file, which lands after `done`. Ana runs `revoke` again, as the manual advises. The store serves her that copy,
and goes out before her look has ended. She takes it for a store that was out all along, says `done`, and has no record of the copy when it is back.

Right: `revoke` does not say `done` over a copy that it has been served, then or later, and deletes it once the store is back.
With CONTROL=1 the store stays up.
"""

from collections.abc import Callable
from functools import partial

from copies import blobs, save_photos
from folders import found, join, settle
from late_puts import hold_last_copy
from rig import CONTROL, bar, expect
from world import Connection, Device, Store, World


@bar
def check() -> str:
    with World(3) as world:
        ana, thief, keys = found(world, "ana", world.stores), Device(world, "thief"), world.root / "keys"
        store, cai, laptop = world.stores[2], join(world, ana, "cai"), join(world, ana, "laptop", [], ["--names-only"])
        save_photos(ana, 1)
        settle(ana, cai)
        [other] = blobs(store)
        land = hold_last_copy(cai, store)
        [late] = blobs(world.stores[0]) - {other}
        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        ana.do("revoke", "laptop", "--since", "now", timeout=90)
        land()
        serve, waiting, served = Connection.serve, list[Callable[[], None]](), list[str]()
        is_over = list[bool]()

        def watch(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if on is store and name == other and not is_over:
                return waiting.append(partial(serve, self, on, asked, method, name, body, delay))
            serve(self, on, asked, method, name, body, delay)
            if on is store and name == late and not served:
                served.append(name)
                world.loop.call_later(0.2, go_out)

        def go_out() -> None:
            is_over.append(True)
            store.fault = None if CONTROL else "reset"
            for answer in waiting:
                answer()

        Connection.serve = watch
        status = ana.revoke(laptop, timeout=40)[0]
        Connection.serve = serve
        assert served, "setting up: the copy is not asked for"
        if status:
            expect(ana.revoke(laptop, timeout=10)[0], "a third `revoke` says `done` while the store is still out")
        store.heal()
        if status:
            ana.do("revoke", "laptop", timeout=120)
        haul = thief.crack(laptop.home, "--keys", keys)
        figure = f"the second `revoke` exits {status}, and with the store back the live keys open {haul['documents']} documents"
        expect(not haul["gains"], figure)
        return figure
