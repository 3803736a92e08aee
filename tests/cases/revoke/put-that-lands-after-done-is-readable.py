"""The network holds up Ben's save of a note, and he goes off. Ana revokes a laptop, and the save lands after `done`.

Right: the laptop's live keys do not find it. `check --repair` must delete it. With CONTROL=1 it lands before the revocation.
"""

from collections.abc import Callable
from functools import partial

from folders import found, join, put, settle
from rig import CONTROL, bar, expect, wait_until
from world import Connection, Device, Store, World


@bar
def check() -> str:
    with World(1) as world:
        ana, thief = found(world, "ana", world.stores), Device(world, "thief")
        ben, laptop = join(world, ana, "ben"), join(world, ana, "laptop")
        settle(ana, ben, laptop)
        keys, held = thief.root / "keys", list[Callable[[], object]]()
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)

        def slow(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if (self.who, method) == ("ben", "PUT"):
                return held.append(partial(store.apply, "ben", method, name, body))
            serve(self, store, asked, method, name, body, delay)

        def land() -> None:
            while held:
                world.in_loop(held.pop(0))

        serve, Connection.serve = Connection.serve, slow
        put(ben, "note", b"call her on Monday")
        ben.attempt("sync", timeout=10)
        wait_until(lambda: held, 1, "setting up: Ben puts nothing")
        if CONTROL:
            land()
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        land()
        loot = thief.crack(laptop.home, "--keys", keys)
        ana.attempt("check", ana.folder, "--repair")
        assert not thief.crack(laptop.home, "--keys", keys)["gains"]
        figure = f"after `done`, live keys gain {loot['gains']} objects and {loot['documents']} documents"
        expect(not loot["gains"], figure)
        return figure
