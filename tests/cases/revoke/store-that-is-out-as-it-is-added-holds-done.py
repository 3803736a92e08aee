"""A store that is out for a moment as it is added must not pass for an unmounted disk.

It stops answering once Ben's `store add` has probed it, and is back when that has exited 0. Ana, the other admin, syncs. From then on no
revocation is `done`. With CONTROL=1 the store is never out.
"""

import os

import rig
from folders import put
from world import World


def check() -> str:
    with World(4) as world:
        new = world.stores.pop()
        ana = world.found("ana", 0)
        world.stores.append(new)
        ben, laptop = world.join(ana, "ben", "--admin"), world.join(ana, "laptop")
        for device in (ana, ben, laptop):
            device.kill()
        ben.do("sync")

        def go_out(who: str, method: str, *_: object) -> int:
            if (who, method) == ("ben", "PUT") and not rig.CONTROL:
                new.fault = "refuse"
            return 0

        for store in world.homes:
            store.retry_after = go_out
        ben.do("store", "add", ben.folder, new.url, "--staleness", "0s")
        for store in world.homes:
            store.retry_after = lambda *_: 0
        new.heal()
        put(ana, "report", os.urandom(100_000))
        for device in (ana, ben, ana):
            device.do("sync")
        ana.start()
        status, _, text = ben.attempt("revoke", "laptop", "--since", "now", timeout=60)
        rig.expect(status == 0, f"no store was ever wiped or away, and `revoke` exits {status}: {text[-400:]}")
        return "the revocation is done"


rig.bar(check)
