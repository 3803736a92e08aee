"""A store that was only full during one revocation must not hold up every later `done`.

One of four stores, which is no home, refuses puts while Ana revokes a laptop. The move deletes its markers, and cannot put a new one.
Ben joins as an admin, and takes it for an unmounted disk. It gets room again, but no later revocation is ever `done`.
With CONTROL=1 the store is never full.
"""

import os
import time

import rig
from folders import put
from world import ABSENT, World


def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        for name in ("first", "second"):
            world.join(ana, name).kill()
        put(ana, "report", os.urandom(100_000))
        ana.do("sync")
        store = next(it for it in world.stores if it not in world.homes)
        apply, is_full = store.apply, not rig.CONTROL
        store.apply = lambda who, method, name, body: (507, ABSENT) if is_full and method == "PUT" else apply(who, method, name, body)  # type: ignore[method-assign]
        ana.do("revoke", "first", "--since", "now")
        ben = world.join(ana, "ben", "--admin")
        ben.do("sync")
        is_full = False
        time.sleep(15)
        for device in (ana, ben):
            device.do("sync")
        status, _, text = ana.attempt("revoke", "second", "--since", "now", timeout=60)
        rig.expect(status == 0, f"no store was ever wiped or away, and `revoke` exits {status}: {text[-400:]}")
        return "the second revocation is done"


rig.bar(check)
